# Bug 997: A restore fails through a gateway of 0f898bb2, or stops its nodes from changing the catalog

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A restore by the new program through a gateway of 0f898bb2 failed with `unknown field "Nonce"`. After one through a new gateway, the old gateway refused to create an alias.

## Cause

The fix of bug 921 added `Origin.Nonce` under cluster version 34, which 0f898bb2 supports.

## Fix

The field needs cluster version 35, which [bug 996](bug-996-upgrade-from-0f898bb2-deletes-every-collection.md) added. Until that is active, bug 921 can occur.

The answer of the route `filters` had also changed, from a boolean to an object. It is a boolean again where that says everything, and both forms are read.

## Tests

`test_restore_writes_no_field_that_0f898bb2_lacks` checks the stored records, since the suite does not build that program.
`TestAnOriginHasOnlyTheFieldsOfTheActiveVersion` and `TestKeptFiltersAreABooleanIfThatSaysEverything` cover version 34.
