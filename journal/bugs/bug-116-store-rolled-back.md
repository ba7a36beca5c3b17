# Bug 116: on a store that was rolled back, inserts were acknowledged though no read worked

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The store was put back from a snapshot, and the logs had been trimmed since. Every read failed, inserts were acknowledged, and `tidewater status` exited with 0.

## Cause

Nothing compared the start of a log with the store's newest view.

## Fix

A stream node [compares them](../../internal/role/stream/rollback.go) twice a second, and confirms a gap with a fresh read of the view. It then refuses that shard's inserts, and reports
`store_rolled_back` with what to do. Deletes are still taken, and hold when the current store is put back. If the catalog is old too, the nodes refuse to start:
see [bug 1](bug-001-folder-and-store-of-different-clusters.md). The writes that only the lost store had cannot be recovered.

If the store is rolled back under a running cluster, the coordinator publishes no view and collects no files there, since it first looks for the newest view that it knows.
It also gives up its work in progress, whose files may be in the old store, and starts none until the current one is back.
A rollback that both begins and ends between the writing of a file and the next publication was bug 143.

## Tests

`TestALogThatIsTrimmedBeyondTheStoreRefusesInserts`, `TestLedgerNoticesThatItsStoreWasRolledBack`,
`TestNothingIsCollectedFromAStoreThatWasRolledBack`, `test_store_that_is_rolled_back_under_a_running_cluster` and `test_start_on_a_store_that_was_rolled_back`.

## Cost

None in a healthy cluster but the comparison. Inserts can be acknowledged in the moment between a start and the first comparison; they are safe in the log.
A refused insert says that the shard's backlog is full, and only the status names the cause.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
