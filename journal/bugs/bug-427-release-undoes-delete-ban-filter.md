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
A filter is lost if its gateway stops during that outage, or if thousands are waiting, which is logged. A gateway of 9c5d3a5 stores none.

## Tests

`test_K12_release_undoes_no_takedown_in_the_restored_collection`.

## Cost

For a horizon and a day after a restore, a delete by filter there takes a listing and a write of the store. Its filter, with any values that it quotes, is erased only then, and no row can be released later.
A delete that is then refused still keeps its rows from being released.
