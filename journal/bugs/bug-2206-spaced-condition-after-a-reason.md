# Bug 2206: A condition after a reason was ignored if a space followed its colon

State: open

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

An upsert with the request ID `reason:relisted if_unchanged_since: TS` undid a takedown that came after that snapshot.

## Cause

[`conditionInReason`](../../internal/api/milvus/sdkretry/requestid.go) takes it for a part of the reason.

## Tests

`test_condition_after_a_reason_is_obeyed_or_refused`.
