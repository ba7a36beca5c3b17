# Bug 2205: An applied REST write was called refused when it was repeated at once

State: open

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

An upsert with a retry ID applied, and used up a quota. Its repeat said `refused`, if it came within 200 ms or the ID did not say when it was made.

## Cause

[`repeatsID`](../../internal/api/milvus/sdkretry/resent.go) allows only for an ID that is known to be old.

## Tests

`test_repeated_rest_upsert_is_not_called_refused`.
