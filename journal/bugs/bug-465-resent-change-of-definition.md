# Bug 465: a resent change of a partition or a field undid a later one

State: fixed

Found by: an independent test of the clients.

## How it showed

A resent `create_partition` brought back a partition that had been dropped. A resent `alter_collection_field` undid a later one.

## Cause

Neither call had a guard.

## Fix

A create is checked against the last drop of that partition, and a change of a field against the last change of the same property (see bug 604). A call that changes nothing is not checked.

## Tests

`test_C19_resent_create_after_a_drop` and `test_resent_change_of_a_field`.

## Cost

New calls of these kinds may be challenged. A definition's `LastRemovals` gains keys that begin with `last_field_change`.
