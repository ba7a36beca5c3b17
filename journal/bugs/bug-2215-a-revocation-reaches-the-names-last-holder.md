# Bug 2215: A revocation also removes the grant on the name's last holder

State: open

Found by: an independent test of the last fixes. The build before all these fixes has it too. By reading, d592e6c5 did not.

## How it showed

A new collection is granted on, and then takes the old one's name by two renames. One revocation on that name removes both grants.

## Cause

[A grant](../../internal/storage/catalog/access.go) forgets its name only if that name is granted on again.

## Fix

None yet. It should also forget it when a collection that has the same grant takes the name.

## Tests

`test_a_revocation_spares_the_collection_that_had_the_name_before`, which has a control.

## Cost

None yet.
