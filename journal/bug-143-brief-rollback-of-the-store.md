# Bug 143: rows are lost if the store is rolled back only while their seal is uploaded

State: open

## How it showed

A snapshot of the store took its place while a seal's files were written, and the current store was back before their view was published.
The view named files that only the snapshot had, and the logs were trimmed up to it. After a restart the collection could not be read.

## Cause

This is what remains of [bug 116](bug-116-store-rolled-back.md). The snapshot has the cluster's ID, so the uploads pass their check. The publication looks for the previous view in the store, but not for the new files.

## Fix

There is none yet. The coordinator could look for each new file in the store just before it publishes a view.

## Tests

`test_store_that_is_rolled_back_only_while_a_seal_is_uploaded`, which is expected to fail.

## Cost

None, since nothing has changed.
