# Overlapping deletes by filter

## The problem

A delete by filter sees in the log that an identical call has ended, but not whose it was. If it was its own retry, the caller has moved on, and newer rows must stay.
If it was another caller's, this one must finish. Bugs [207](../bugs/bug-207-retry-that-overtakes-a-delete-by-filter.md) and [260](../bugs/bug-260-delete-by-filter-stopped-by-another.md) were the two ways to be wrong.

## Options

| Option | Result |
|---|---|
| Let every identical call stop an attempt | Built earlier. Up to 16 of 58 honest takedowns failed ([bug 195](../bugs/bug-195-quick-retry-of-a-delete-by-filter.md)) |
| Have a retry scan again after 200 ms, so that it covers every earlier attempt | Not built. That scan races the next retry's in the same way |
| Delay the only record of a call's end by 200 ms | Not built. A call that was cut off meanwhile would leave no record, and its retry would erase a relisting |
| **Record the end at once, and again after 200 ms, before the reply** | Chosen. A call that is answered in an attempt's first 200 ms is then never its retry, and no format changes |

An attempt that is overtaken goes on, and deletes only rows that are unchanged since a snapshot from before the other call's end.

At first that snapshot was the attempt's first, and only the log said which newer rows could stay. With 300,000 rows and a stream of new listings, the log could not say.
The call removed all 300,000 and still failed, for 1,328 new rows. So a delete of several pages now pins a snapshot, and looks such rows up in it.

## Cost

pymilvus callers inserted a matching row, deleted by one filter and looked for the row, beside two writers that kept rewriting matching rows. There were two shards.
Each figure is one run of 6 s with the whole cluster on one core. No call failed or left its row.

| Callers | Median at 9c5d3a5, ms | With the change |
|---|---|---|
| 1 | 182 | 239 and 257 |
| 4 | 215 | 242 and 243 |

Those calls repeat a filter, so they were already challenged. Any other took at least 220 ms too. The rows go as early as before.

That broke the limit of 150 ms for a delete, so the 200 ms above are now 60, and the hold is 80 ([bug 795](../bugs/bug-795-delete-by-filter-is-held-too-long.md)). The table was not measured again.
