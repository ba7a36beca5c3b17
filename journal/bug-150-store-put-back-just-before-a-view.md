# Bug 150: rows are lost if the store is swapped just before a view's put, and the query nodes then restart

State: partly fixed

## How it showed

A view was published in a store that lacked its new file. That happens if the file is written and checked in a snapshot of the store, and the current store is put back
in the moment before the view's put. Every node was then restarted at once, and the collection could not be read. The test makes that state by deleting the file.

## Cause

This is what remains of [bug 143](bug-143-brief-rollback-of-the-store.md). The logs are trimmed as soon as the view is published, so only the query nodes and the snapshot then have the rows.

## Fix

The coordinator now finds the file missing in a later round of garbage collection, and has it made again from the query nodes. That takes some tens of seconds. If every copy of a region is lost
before then, the file must be copied over from the snapshot.

A further check before the put cannot help, since the swap can follow the last check. A check after it comes too late, since any node that has seen the view may act on it.
A full fix would let a view be withdrawn, and would trim the logs only for one that has been confirmed. That changes the protocol of views, and has not been tried.

## Tests

The case `at once` of `test_store_that_is_put_back_between_the_check_of_a_views_files_and_its_put` is expected to fail.

## Cost

See bug 143.
