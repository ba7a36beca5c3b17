# Bug 643: Unrelated changes of a TTL, indexes, aliases or loaded partitions refuse each other

State: open

Found by: an independent test of the core.

## How it showed

With no fault, four pymilvus clients each released and loaded a partition of their own, or made and dropped an index or an alias of their own. Up to three were refused as delayed or resent.
So was a change of the TTL beside changes of other properties. Made in turn, all succeed.

## Likely cause

The fixes of bugs 600 and 604 narrowed only some records. `removal.record` still checks a `TTLChange`, a `Release` and an `IndexDrop` against the definition's last change of any kind.
`checkLast` has one record for all releases and one for all drops of indexes. `DropAlias` checks `NamedIn`, which any alias moves.

## Tests

`test_clients_make_other_unrelated_changes`.
