# Bug 157: the first counts after a bulk delete can wait over a second

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `bulk` 239698, at ff720cd and on two cores, a delete of 239,000 keys was acknowledged while one query node restarted on an empty disk. Four bounded counts that were
sent just afterwards took 1.1 to 1.5 s. That breaks P54 of [the promises](../../test/promises/promises.md). The counts were right.

## Cause

The fix of [bug 54](bug-054-count-behind-a-bulk-delete.md) left all the work to the first count. In a profile on two cores, after three million keys, that count took 1.5 s.
A query node fetched and looked up the keys a page at a time (0.35 s of processor time), and then the gateway indexed them in its mirror (0.43 s).
The second count went to the other query node, and took 0.55 s. Each new view began the lookups again, even a view that changed no row.

The run that first showed it was not profiled. At these rates its keys account for only a tenth of a second, so most of its delay may have come from sharing two cores with a restart.

## Fix

- While more than 65,536 deletes are unsealed, a gateway [indexes them in the background](../../internal/cluster/serving/prefetch.go), and has every query node look them up. No write or read waits for a turn to end,
  unless it needs the same keys. After a turn the gateway waits as long again for each other gateway, so a query node works for about one of them at a time.
- A view with the very same rows as the one before shares its lookups. Such views are published while seals are stalled, which is when the backlog is largest.
- A query node fetches the next page while it looks up the last, and the gateway makes room for all of the new keys at once.

With many gateways, each gets fewer turns. A count then does what is left, as it did before.

**What that left.** Each view that sealed something had every query node look up again all the keys that were still unsealed, once for each gateway. Counts in that view waited for it.
That costs a query node about 0.12 s of processor time for each million keys, and takes many times as long when the cores are saturated. So does the first lookup, for a count sent just as the delete is acknowledged.

With the fix, `bulk` 239698 still broke P54 once on two cores, which all nodes and clients shared: counts took 1.0 to 1.7 s, and ended in two bursts. The same seed held once on four cores, and once on two.
A traced variant, with more bulk deletes and only query nodes failing, had two such bursts. Counts waited up to 0.6 s for the first lookup, and up to 0.9 s for the second, which a new view began
before the delete was sealed. A page of keys, about 8 ms of work, took up to 0.3 s. Each wait in the queue for slow reads took about 0.1 s, and the gateway's own indexing under 0.1 s.

**The second fix.** A view now [inherits](../../internal/role/query/sealed/inherit.go) the lookups of the one before, which still hold for every row that both have.
A query node keeps the unsealed keys as they were sent. It puts the keys of the view's new rows in a small Bloom filter, and looks up only the unsealed keys that pass it.

Two other designs were rejected on paper. Keeping only hashes, and fetching a page again on a match, fetches every page after a compaction, since a region's keys are spread over all of them.
A hash table of the unsealed keys would spare the scan, but building it costs as much as the first lookup does.

The first lookup is still made once, and a count that is sent before it ends waits for it.

## Tests

`test_first_count_after_a_bulk_delete` allows 1 s. In five runs on four cores the count took 0.11, 0.07, 0.05, 0.07 and 0.05 s, against 1.3 s in two runs before the fix.
With the background work alone, and no sharing between views, five runs had taken 0.44 to 0.84 s.

That test is required. In five runs on two cores it took 0.08, 0.15, 0.01, 0.06 and 0.05 s.

`test_counts_on_saturated_cores_while_a_bulk_delete_is_sealed` shows the second part. Before its fix, counts took up to 3.1, 3.9, 3.8 and 2.4 s while three million deletes were being sealed.
It then passed six runs of six, of which four were timed: 0.10, 0.12, 0.03 and 0.15 s. Its views add no rows, so it does not time the scan of the kept keys. `bulk` 239698 held on two cores, in one run.

`TestAViewWithTheSameRowsFetchesNoChangesAgain` and `TestABacklogIsFetchedOnceWhileItIsSealed` count pages, and compare answers with a map. Of five planted mistakes the second caught four.
The fifth, a region that reuses a closed one's slot, has a test of its own in inherit_test.go.

## Cost

During a bulk delete, each query node spends up to about one core on lookups that no count may ever use, mostly at low priority. A gateway that serves no reads now indexes those keys too, at 40 to 60 bytes each.
Deleting three million keys on four cores, with every node on them, took 5.3 and 5.1 s against 4.2 and 4.0 s. No message or file changed its format.
A query node keeps the unsealed keys once for each read replica, up to 128 MiB for a collection.

## Review

See the [independent review](../reviews/review-of-placement-and-indexes.md).
