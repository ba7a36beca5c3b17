# Bug 2151: A promoted store keeps the rows of a collection that it never had

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

The copier's last round stores the files of a new collection, and is not completed. After the promotion the collection is made again, and its row is sent again and deleted. With a limit of 5 minutes the first file still had the row after 6, and `tidewater audit` called it erased after 6 s. A drop does not remove the file either.

The promise is in operations.md: a deleted row leaves every file of the object store within the limit on erasure.

## Cause

`sweep` (internal/role/coordinator/chores.go) deletes only the folders of dropped IDs. This ID is above the promoted catalog's version, so it does not count as dropped until the catalog has changed that often.

## Fix

A promotion deletes the folders of the collections that are newer than its catalog.

It costs one listing of `collections/`.

## Tests

`test_a_promoted_store_keeps_no_rows_of_a_collection_that_it_never_had`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
