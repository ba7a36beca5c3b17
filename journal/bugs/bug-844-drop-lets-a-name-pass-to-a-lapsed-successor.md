# Bug 844: Dropping a restored collection lets its name pass to a successor that missed its takedowns

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

v1 forwards to v2, and is dropped and restored. The restore warns that forwarding has ended. A row is deleted in v1. Then v1 is dropped, and v2 is renamed to v1.
The row shows again. It does after `drop_alias`, the drop and `create_alias` too. If v1 is renamed away instead, the name does not pass, as the manual says.

## Cause

`checkNotLapsed` returns at once if the name's last holder has been dropped.

## Fix

[A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md), which reads the dropped collection's record of deletes. The rename is refused, and names the keys.

The first fix left the lapsed successor in the catalog's record of each name, and refused it that name until the operator had dropped a property.
That also refused a successor that had missed nothing, as after an old backup was restored and dropped.

## Tests

`test_name_of_a_dropped_restored_collection_does_not_pass_to_its_lapsed_successor`, and `test_a_free_name_keeps_its_takedowns`.

## Cost

The check reaches back only to the horizon.
