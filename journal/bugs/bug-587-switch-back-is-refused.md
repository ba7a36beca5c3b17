# Bug 587: A switch back is refused if the copies changed a field

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

The copies add a field such as `model`, and both collections forward, as in step 5 of the guide. The switch passes. A switch back before any later write is refused, and says that the rows differ. 9c5d3a5 switches back.

Promises broken: step 5 of docs/guide/aliases.md.

## Cause

`pair.compares` reads only the target's `VersionField`, which the old collection gets with its first conditional copy.

## Fix

A collection with no recorded version field is compared by the other's.

## Tests

`test_switch_back_before_any_later_write`.
