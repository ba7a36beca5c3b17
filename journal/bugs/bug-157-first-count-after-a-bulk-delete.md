# Bug 157: the first counts after a bulk delete can wait over a second

State: partly fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `bulk` 239698, at ff720cd and on two cores, a delete of 239,000 keys was acknowledged while one query node restarted on an empty disk. Four bounded counts that were
sent just afterwards took 1.1 to 1.5 s. That breaks P54 of [the promises](../../docs/promises.md). The counts were right.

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

A view that seals something still begins again, with the keys that remain. With many gateways, each gets fewer turns. A count then does what is left, as it did before.

**What remains.** Each view that seals something has every query node look up again all the keys that are still unsealed, once for each gateway. Counts in that view wait for it.
That costs a query node about 0.12 s of processor time for each million keys, and takes many times as long when the cores are saturated. So does the first lookup, for a count sent just as the delete is acknowledged.

With the fix, `bulk` 239698 still broke P54 once on two cores, which all nodes and clients shared: counts took 1.0 to 1.7 s, and ended in two bursts. The same seed held once on four cores, and once on two.
A traced variant, with more bulk deletes and only query nodes failing, had two such bursts. Counts waited up to 0.6 s for the first lookup, and up to 0.9 s for the second, which a new view began
before the delete was sealed. A page of keys, about 8 ms of work, took up to 0.3 s. Each wait in the queue for slow reads took about 0.1 s, and the gateway's own indexing under 0.1 s.

To carry the lookups over, a query node would have to keep the unsealed keys, so as to test the rows that a view adds. That has not been tried.

## Tests

`test_first_count_after_a_bulk_delete` allows 1 s. In five runs on four cores the count took 0.11, 0.07, 0.05, 0.07 and 0.05 s, against 1.3 s in two runs before the fix.
With the background work alone, and no sharing between views, five runs had taken 0.44 to 0.84 s.

That test is required. In five runs on two cores it took 0.08, 0.15, 0.01, 0.06 and 0.05 s.

`test_counts_on_saturated_cores_while_a_bulk_delete_is_sealed` shows what remains, and is expected to fail. In two runs, counts took up to 3.1 and 3.9 s while three million deletes were being sealed,
against 0.2 s just before, on cores that were as busy.

`TestAViewWithTheSameRowsFetchesNoChangesAgain`.

## Cost

During a bulk delete, each query node spends up to about one core on lookups that no count may ever use, mostly at low priority. A gateway that serves no reads now indexes those keys too, at 40 to 60 bytes each.
Deleting three million keys on four cores, with every node on them, took 5.3 and 5.1 s against 4.2 and 4.0 s. No message or file changed its format.

## Review

See the [independent review](../reviews/review-of-placement-and-indexes.md).
