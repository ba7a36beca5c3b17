# Bug 643: Unrelated changes of a TTL, indexes, aliases or loaded partitions refuse each other

State: fixed

Found by: an independent test of the core.

## How it showed

With no fault, four pymilvus clients each released and loaded a partition of their own, or made and dropped an index or an alias of their own. Up to three were refused as delayed or resent.
So was a change of the TTL beside changes of other properties. Made in turn, all succeed.

## Cause

The fixes of bugs 600 and 604 narrowed only some records. `removal.record` still checks a `TTLChange`, a `Release` and an `IndexDrop` against the definition's last change of any kind.
`checkLast` has one record for all releases and one for all drops of indexes. `DropAlias` checks `NamedIn`, which any alias moves.

## Fix

A call names the parts of the definition that it sets: an index, a property, or whether a partition is loaded. `Collection.Touch` keeps the version in which each was last set, and a call is checked only against those. Each alias has its own version too.
A call that changes nothing counts, since its caller has been told that the value holds. So a delayed TTL is still stopped by a later call that asked for none.

## Tests

`test_clients_make_other_unrelated_changes`. `TestATouchIsNeverTakenForOlderThanItIs` covers the bound.

## Cost

A definition names its last 64 touched parts, and one record stands for the others. Until the cluster version is raised, any change still stops such a call.
