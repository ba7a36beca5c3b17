# Bug 2213: `repeat-takedowns` misses a name that was renamed there and dropped here

State: fixed

Found by: an independent test of the last fixes. The fix of bug 2183 does not cover it.

## How it showed

The primary deletes and bans keys, and renames the collection. In the new cluster it is dropped and created again. The command prints nothing, and both keys are served.

## Cause

`targets` in [promotion.go](../../internal/api/admin/promotion.go) knows a dropped collection only by the last names that the primary gave it.

## Fix

A dropped collection's names include those which the primary moved away from it.

It costs nothing.

## Tests

`test_repeated_takedowns_reach_a_name_that_was_renamed_there_and_dropped_here`, which has a control.

## Cost

None yet.
