# Bug 997: A restore fails through a gateway of 0f898bb2, or stops its nodes from changing the catalog

State: open

Found by: an independent test of the operator's tools.

## How it showed

A restore by the new program through a gateway of 0f898bb2 failed with `unknown field "Nonce"`. After one through a new gateway, the old gateway refused to create an alias.

## Cause

The fix of bug 921 added `Origin.Nonce` under cluster version 34, which 0f898bb2 supports.

## Fix

None yet. The field needs a later cluster version.

## Tests

`test_restore_writes_no_field_that_0f898bb2_lacks` checks the stored records, since the suite does not build that program.
