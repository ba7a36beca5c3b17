# Bug 2210: A versioned delete that is forwarded back removes a newer row

State: fixed

Found by: an independent test of the last fixes. The fix of bug 2141 does not cover it.

## How it showed

Takedowns are forwarded both ways, as aliases.md advises for a switch back, and a canary alias has been switched. An upsert at version 3 under the other alias is acknowledged. A late delete at version 2 under the canary then removes that row from the old collection.

## Cause

[`judgingAttr`](../../internal/role/gateway/forward_versioned.go) asks only whether the sender has given an alias to the target.

## Fix

A forwarded versioned delete is judged by its target's rows in both directions, once an alias has been switched.

Such a delete costs one more Strong read.

## Tests

`test_a_versioned_delete_that_is_forwarded_back_spares_a_newer_row`, which has a control.

## Cost

None yet.
