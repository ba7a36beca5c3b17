# Bug 884: a resent append fails although it applied

State: open

Found by: an independent reading of the project's records (K37).

## How it showed

The reply to an append was lost, and pymilvus sent it again. The append applied once, and the call failed.

## Cause

Without a retry ID, a gateway cannot be certain whether the same bytes are a retry or a second append.

## Fix

None was built. Reporting success would lose a second append that was taken for a retry, and applying it again would double the first.

## Tests

`test_resent_append_whose_first_attempt_applied`, which is expected to fail.

## Cost

None.
