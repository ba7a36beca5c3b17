# Bug 150: rows are lost if the store is swapped just before a view's put, and the query nodes then restart

State: fixed

Found by: the independent [review of the gaps in restores](../reviews/review-of-the-gaps-in-restores.md).

## How it showed

A view was published in a store that lacked its new file. That happens if the file is written and checked in a snapshot of the store, and the current store is put back
in the moment before the view's put. Every node was then restarted, and the collection could not be read.

## Cause

This is what remained of [bug 143](bug-143-brief-rollback-of-the-store.md). A view raised the floor to its own frontier, so the logs were trimmed as soon as it was published.
No check before the put can justify that, since the swap can follow the last check.

## Fix

- A view with new files no longer [raises](../../internal/role/coordinator/planner/publish.go) the floor or the oldest view to itself. The logs and the garbage collector keep all that it replaces, until a later view lets go.
- A [publication](../../internal/role/coordinator/planner/store.go) looks for the new files again after the put, and then for the view. No later view is proposed until it has seen both. A new coordinator makes the same check before it plans.
- If a file is missing, the coordinator publishes a view that [reverts](../../internal/storage/view/view.go) to the one before. The frontier falls, and the rows are sealed again from the logs.
  It does so only if a listing lacks the file too, the store has every file of that earlier view, and the view did not replace a file known to be damaged. Otherwise the file is mended from the query nodes, as before.
- Every later view carries the number of that revert. A query node, gateway or key directory that sees the number change discards what it has for the collection, even if it missed the revert itself.
  A hold on the undone view cannot condemn the files that were brought back.

The check is several requests. A store that is swapped twice more between those few requests could still pass it.
If a whole view was published while the snapshot was in place, the current store lacks that view, and the snapshot must be put back: see [bug 116](bug-116-store-rolled-back.md).

## Tests

`test_store_that_is_put_back_between_the_check_of_a_views_files_and_its_put` swaps the store at the put itself, for a seal's delta and for a compaction's base file. Its four cases fail at aa893e9.
It replaces a case that deleted the file after the logs had been trimmed, and killed every node. No swap does that. The rows are then in no log and in no file that a view names,
though their seal file may linger for a few seconds. A store that loses a confirmed file just before every query node is lost still loses those rows.
The other case of that test is now `test_file_that_a_published_view_lacks_is_made_again`.

`TestAPublicationFailsIfTheStoreThatTookTheViewLacksItsFiles`, `TestAViewThatLacksANewFileIsUndone`, `TestAViewIsNotUndoneForOneThatLacksAFileToo`,
`TestAHoldOnAnUndoneViewCondemnsNothingThatWasBroughtBack`, `TestNoRowOfAnUndoneViewIsServedAgain` and `TestKeysAreReadAgainAfterAViewIsUndone`.

Some older tests took a flush to mean that the logs and the gateways had let go of the rows, so after this fix they could pass without testing their point. Their set-ups now wait for that, and their assertions are unchanged:
`test_auto_id_inserts_go_on_without_the_query_nodes`, the users of `one_sealed_row`, `TestAGatewayThatCannotReadNewViewsKeepsAnswering`, `TestLargeReads`, `TestCountsBehindAnUnsealedBulkDelete` and `TestAPanicStopsOnlyItsOwnCollection`.
`TestAClusterRestartsWithTheNewestRecordOfEveryLedgerDamaged` also damages every view that has the rows, since the one before the newest now has them too.

## Cost

- The logs, the gateways' mirrors and the replaced files are kept for one view longer: until the next seal, or for 1 s in an idle collection.
- A collection that falls idle, or whose logs are filling, publishes one more small view after a seal. A publication with new files takes two more round trips to the store. Throughput was not measured.
- After a revert the collection cannot be read until the query nodes have loaded it again, and its open iterators end.
- A view gains a field, so the protocol's version rises. From its first revert on, a collection's views are stored as version 5, which older programs refuse. Other views are stored as before.

## Review

An independent review found four faults in the revert, and fixed them.

- Garbage collection could take the undone view as the oldest in use, while work that began at the revert was running. It then deleted the files that the revert had brought back.
  It now never goes by a view before the last revert: `TestGarbageIsNeverCollectedByAnUndoneView`. This was shown on the planner's test clock, and two tries on real processes did not show it.
- A view that mended a damaged file could be undone. The query nodes then gave up the only sound copy: `TestAViewIsNotUndoneForADamagedFileThatItMended`.
- Query nodes took a revert for a panic, and waited twice as long after each, up to 30 s. All waited together, so nothing could be read: `TestRevertsInARowAreEachServedWithoutAPause`.
- Two wrong answers of "not found" in a row undid a whole view: `TestAViewIsNotUndoneForAFileThatIsListed`.

It then forced 14 reverts in a minute on real processes, under inserts, deletes, gets, searches and an iterator on two gateways, with a gateway or a query node paused across some.
No confirmed takedown showed and no row was missing or doubled, before or after a restart of every node.

These weaknesses remain.

- Lest it give up the query nodes' copy of a damaged file, a revert first reads the whole collection, and nothing is sealed meanwhile. See [bug 188](bug-188-revert-to-a-damaged-file.md).
- If reverts come within seconds of each other, a gateway refuses calls, deletes included, for about 250 ms after each.
- While a new file of the newest view can be neither read nor found missing, a new coordinator does not begin to seal.
