# Bug 844: Dropping a restored collection lets its name pass to a successor that missed its takedowns

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

v1 forwards to v2, and is dropped and restored. The restore warns that forwarding has ended. A row is deleted in v1. Then v1 is dropped, and v2 is renamed to v1.
The row shows again. It does after `drop_alias`, the drop and `create_alias` too. If v1 is renamed away instead, the name does not pass, as the manual says.

## Cause

`checkNotLapsed` returns at once if the name's last holder has been dropped.

## Fix

A drop leaves the collection's lapsed successor in the catalog's record of each name that it was the last to give up. That successor is refused such a name.
The operator repeats the takedowns there, and says so by dropping its `tidewater.forward_takedowns_to`.

## Tests

`test_name_of_a_dropped_restored_collection_does_not_pass_to_its_lapsed_successor`.

## Cost

One more call. The refusal lasts only while the catalog's bounded list of drops has the record.
