# Bug 761: A switch from a copy that replaced its original shows takedowns again

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

v1 forwards to v2. It is restored under another name, and only then dropped, and the copy is renamed to v1. A row is deleted through the alias, and shows again at the switch to v2.
The restore warns that forwarding has ended. If the drop comes before the restore, the row stays down (bug 422).

## Cause

`lapsedSuccessor` records nothing for a copy whose original is live, though the copy may take its place later.

## Fix

[A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md), however its holder came to have it.
The first fix recorded the lapsed successor in every restored collection, and exempted a copy while its original was live and they had shared no name.

## Tests

`test_switch_from_a_copy_that_replaced_its_original_shows_no_takedown`.
