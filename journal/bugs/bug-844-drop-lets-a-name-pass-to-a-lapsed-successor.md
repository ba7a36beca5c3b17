# Bug 844: Dropping a restored collection lets its name pass to a successor that missed its takedowns

State: open

Found by: an independent test of upgrades and the operator's tools.

## How it showed

v1 forwards to v2, and is dropped and restored. The restore warns that forwarding has ended. A row is deleted in v1. Then v1 is dropped, and v2 is renamed to v1.
The row shows again. It does after `drop_alias`, the drop and `create_alias` too. If v1 is renamed away instead, the name does not pass, as the manual says.

## Likely cause

`checkNotLapsed` returns at once if the name's last holder has been dropped.

## Tests

`test_name_of_a_dropped_restored_collection_does_not_pass_to_its_lapsed_successor`.
