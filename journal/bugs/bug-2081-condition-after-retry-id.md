# Bug 2081: A condition that followed a retry ID was ignored

State: fixed

Found by: an independent test of the clients (C12).

## How it showed

An upsert with the request ID `tidewater-retry:... if_unchanged_since:TS` brought back a row that had been taken down.

## Cause

Each part of a request ID had its own parser, which looked only at the start. A `write_condition` after a retry ID or a reason was lost in the same way. So was a condition on a truncate or a drop, and a version in an upsert's request ID.

## Fix

[One parser](../../internal/api/milvus/sdkretry/requestid.go) finds every part in any order, and hands on a malformed condition so that it is refused. `checkConditions` refuses any change that would ignore one.

## Tests

`TestNoConditionInARequestIDIsLost`, `TestACallThatWouldIgnoreAConditionIsRefused` and `test_conditions_get_through_a_real_proxy`.

## Cost

A reason that holds `if_unchanged_since:` must be sent as `reason-encoded:`. A truncate by pymilvus 2.4 still ignores a condition, which may be left over from an earlier call.
