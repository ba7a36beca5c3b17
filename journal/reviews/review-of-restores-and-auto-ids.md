# Review of the fixes to restores, backups and auto IDs

An independent review of the fixes for bugs 3, 8 to 15, 93, 99, 100 and 117 to 119.

## Found and fixed

**The first fix for bug 12 could undo a takedown.** It compared times in two logs, with a margin of 250 ms. With two leaders' clocks wrong by 0.4 s in opposite
directions, a row that was written in the original and then taken down in the copy came back under the copy's name. No clock decides this now:
see `test_restore_keeps_a_takedown_though_the_originals_clock_gains`. The fuzzer had paused for 300 ms after each such restore, which kept it from seeing
rows that were lost within the margin. The pause is gone.

**That fix lasted only a week**, which is [bug 126](../bugs/bug-126-record-of-writes-expires.md).

**The fix for bug 14 made large inserts crowd each other out.** A leader gave up its check if a seal, or 262,144 other keys, had come since the insert chose
its IDs, and the insert was sent again. Twelve clients each sent up to five inserts of 100,000 rows to one shard, starting none after 10 s. These are single runs on 4 cores:

| Build | Inserts | Median | Slowest |
|---|---|---|---|
| 624ed7e | 60 | 1.0 s | 1.3 s |
| The first fix | 34 | 3.1 s | 14.9 s |
| Now | 60 | 1.4 s | 4.9 s |

## What held

- 32 clients inserted with auto IDs while the leader and both query nodes were killed. No call failed, no ID repeated, and the count was exact.
- A restore was killed while the write that opens its copy was stalled for 10 s. The deleted row was gone afterwards, and a client that had been refused never saw it.
- With one file that the store would not delete, `status` failed with `erasure_stuck` after 65 s, and recovered once the file could be deleted.
- The record of writes holds only digests and times. It expires with the record of deletes, and is among the listed exceptions to erasure.
- The Go tests of bugs 8 to 14, 99, 100, 117 and 119 fail when their fixes are taken out. That of bug 3 fails at 624ed7e, but its tests pass without
  the snapshot's check of the frontier, since the fixes to the store now stop those cases first.

## What remains

Bugs 140, 141 and 144 have been fixed since.

- If nobody calls a copy whose opening was stalled, it can show a row that was deleted during the stall until the replay that follows the opening. See [bug 140](../bugs/bug-140-stalled-opening.md).
- A write within about a second of a live namesake's delete is left out of a restore. See [bug 141](../bugs/bug-141-write-just-after-a-takedown.md).
- Across clusters, auto IDs avoid those of the original only with high probability. They never overwrite a row.
- A gateway's first insert with auto IDs needs the query nodes ([bug 144](../bugs/bug-144-auto-ids-without-query-nodes.md)). An insert that collides with an upsert is applied in two steps.

A backup that began just as another of the same idle collection ended could get the same name. That is [bug 139](../bugs/bug-139-backups-with-one-name.md), which has been fixed since.

## The checks that this review changed

A second reviewer, who wrote neither change, read both against 624ed7e.

**The fuzzer's `isDelayed` is as strict as it was.** At 624ed7e it matched the text of `shardclient.ErrSuperseded`, and it matches the same error now.
No other error has either text. The fuzzer never asked what had caused such a refusal: it excused one for any insert, upsert or delete. So it accepts the same histories, apart from the wording.
It still requires that a refused write changed nothing, and still fails a round in which more than 20 prompt calls are refused so.
What has changed is the server, which now also returns this error for a held-up write that would undo a later upsert. The fuzzer cannot tell a needless refusal of a slow write from
a right one, and could not before. Its code is left as it is, and one comment is corrected.

**`TestARestoreKeepsARowThatWasWrittenAfterItsTakedown` is stricter.** The sleep kept the write clear of the old margin for clocks. Without it the row must survive although it is written straight after the drop.
The warning case keeps both of its assertions. It must now remove the backups' copies too, since the record is not lost while they exist, and it would fail if its pattern matched none.
Its old set-up, in which only the cluster's records are lost, is still played, and must now give the right rows with no warning.
The test writes only after the drop, which waits for its checkpoint, so it does not cover [bug 141](../bugs/bug-141-write-just-after-a-takedown.md).
