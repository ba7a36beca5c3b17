# Bug 427: A release undoes a delete or ban by filter, or a truncate

State: fixed

Found by: an independent reading of the project's records (K12).

## How it showed

A restore held some of a seller's rows. The seller was taken down by filter, and a release brought those rows back.

## Cause

Held rows are only in the backup, where no filter finds them, and a release looked only for changes to their keys.

## Fix

A restored collection that has a list of settled deletes stores the filter of each delete, ban and truncate in its folder. The gateway tests every released row against those.
To refuse all releases after any such delete would have been simpler, but a marketplace deletes by filter all day.

A takedown must not depend on the object store, so it waits for a second at most, and the filter is stored when the store is back.
The filter used to be lost if its gateway stopped meanwhile. So the gateway now lodges it on the disks of the first shard's replicas, which store it when they can, and before any release.
It is still lost, with a warning in the log, if they do not take it within a second and the gateway stops too. Nothing is lodged before cluster version 34, and a gateway of 9c5d3a5 stores no filter.

## Tests

`test_K12_release_undoes_no_takedown_in_the_restored_collection` and `test_release_undoes_no_delete_by_filter_whose_gateway_died_in_an_outage`.

## Cost

For a horizon and a day after a restore, a delete by filter there takes a listing and a write of the store, and no row can be released later. Bug 679 says when the filters are erased.
A delete that is then refused still keeps its rows from being released. A release waits up to 10 s for a silent stream node.
