# Bug 95: a missing record was taken for the end of its ledger

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With its newest catalog record missing, a cluster started on the one before. The next change deleted a collection's files, or gave its rows to a
new collection. A missing first record made the ledger look empty.

## Cause

A ledger found its end by probing for the first free number, and read a spare only for a record that was damaged.

## Fix

A ledger [looks for evidence](../../internal/storage/blob/missing.go) of later records. Its first search for the end starts from the highest number in a listing of the records and spares.
Every publication, and every eighth later search, also looks for the next number's spare and for the record after it. A missing record is read from its spare.
If the newest catalog record and its spare are both gone, the nodes that had seen it refuse to start: see [bug 1](bug-001-folder-and-store-of-different-clusters.md).

## Tests

`TestLedgerFindsItsEndWhicheverRecordIsMissing`, `TestLedgerWithAMissingRecordAndADamagedSpareDoesNotGoBack`,
`test_missing_newest_catalog_record_is_read_from_its_spare`, `test_new_collection_after_a_missing_catalog_record_is_empty` and `test_missing_old_record_does_not_turn_back_time`.

## Cost

Two listings when a ledger is first read, in place of a search by probes. Three more small reads, side by side, for each publication and every eighth poll.
If the newest record is lost before it has a spare, its publisher stops until it is put back or the nodes are restarted. Speed was not measured.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
