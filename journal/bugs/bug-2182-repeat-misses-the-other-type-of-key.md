# Bug 2182: `repeat-takedowns` misses a name that has moved to the other type of key

State: fixed

Found by: an independent test of the fixes for bugs 2140 to 2147. The build before those has it too.

## How it showed

In the new cluster an alias moves from integer keys to strings. The command says that the new collection has the takedowns, and applies the bans. A deleted key is still served, with no warning.

## Cause

[`DeleteLost`](../../internal/role/gateway/promotion.go) digests each key only in its own type. A switch compares both spellings.

## Fix

An heir with the other type of key is searched for both spellings, and the keys are named.

## Tests

`test_repeated_takedowns_reach_a_name_that_has_moved_to_string_keys`, which has a control.

## Cost

None yet.
