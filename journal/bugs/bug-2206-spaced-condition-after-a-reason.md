# Bug 2206: A condition after a reason was ignored if a space followed its colon

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

An upsert with the request ID `reason:relisted if_unchanged_since: TS` undid a takedown that came after that snapshot.

## Cause

[`conditionInReason`](../../internal/api/milvus/sdkretry/requestid.go) takes it for a part of the reason.

## Tests

`test_condition_after_a_reason_is_obeyed_or_refused`.

## Fix

In a reason, a condition's name ends the reason wherever it stands, if a colon or equals sign and a value follow it (spaces allowed), or a number. The condition's parser then obeys or refuses it. Test: TestAConditionInAReasonReachesItsParser.

A reason whose prose has "write_condition: ..." or "if_unchanged_since: ..." is now read as a condition, and refused if it is none. Percent-encode the name in `reason-encoded:` to keep such text.
