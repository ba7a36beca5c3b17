# An independent review of the restore rule and of bans

The review read [the rule](../handoff/restore-rule.md), [bans](../log/bans.md) and the merging of takedown files at 75a8cc6, and played each suspicion on real processes.
It found nothing in a shard's enforcement of bans. All eight bugs were at the edges of a restore, and most took something unreadable for something empty.

## What broke

| Bug | What happened | State |
|---|---|---|
| [285](../bugs/bug-285-bans-as-a-copy-opens.md) | A ban made just before a restored collection opened might never reach it | fixed |
| [286](../bugs/bug-286-resume-with-banned-strings.md) | A stuck restore with string keys could not be resumed after a ban | fixed |
| [287](../bugs/bug-287-release-ignores-gaps.md) | A release of held rows undid takedowns that it could not read | fixed |
| [288](../bugs/bug-288-replay-until-and-stalled-bans.md) | `--replay-until` brought back a banned row while its collection was stalled | fixed |
| [289](../bugs/bug-289-place-without-its-bans.md) | A restore from a place that had lost `bans/` had no bans, and said nothing | fixed |
| [290](../bugs/bug-290-damaged-manifest-of-another-cluster.md) | A damaged manifest hid another cluster's takedowns | fixed |
| [291](../bugs/bug-291-copy-under-its-originals-name.md) | A copy restored under its original's name undid a later namesake's takedowns | fixed |
| [300](../bugs/bug-300-second-restore-after-staging-bans.md) | After a staging copy was emptied by bans, a second restore succeeded with no rows | fixed |

## What held

Two runs of 100 s, one with integer keys and one with strings, had three writers that banned by key and by filter, deleted, lifted, banned again and repeated the old lift.
Another thread wrote banned keys, and a loop made backups and restores. Gateways and stream nodes were killed, paused, or given old or empty disks, and the store failed reads or writes.
Each run ended with two emptied replicas and `force-recover`, and then the collection was created anew with five shards and with one. They ran with the fixes of bugs 285 to 291.

| Both runs | Count |
|---|---|
| Faults | 77 |
| Acknowledged bans, and deletes | 3,236 and 2,266 |
| Writes of a banned key | 4,899, of which none was accepted |
| Restores that finished | 24, each with exact counts, all 500 untouched rows, and every earlier ban and delete |
| Restores and backups that failed with an error | 12 and 7 |

Both runs were repeated at 915f882, with all the fixes, and passed: 80 faults, 4,311 bans, 6,293 writes of banned keys, and 28 finished restores beside 16 that failed with an error.

These held too, each played once:

- Four clients added to a counter with `if_unchanged_since` while each stream node lost its disk. It reached 818, with 818 acknowledgements. A snapshot from before a delete was refused after a seal, a restore in place, and a new collection of the name.
- A read token can make no call about bans. A write token cannot lift or sync them, or change the property.
- A ban that a rollback of the store had lost was in the next restore, and `bans sync` gave it back to the live collection.
- Keys were banned throughout a release and an import of 15,000 rows. No banned row was stored, and no other was lost. One ban stopped the release with an error, and repeating the command finished it.
- Fourteen restores ran during 1,514 deletes, while nodes were killed and takedown files were merged under a horizon of four minutes. Each had the right rows.

These runs cut no link.

## Limits that are now in the manual

- A ban of the integer 7 does not bind the string "7" in a later collection of the name. The two are on different shards, and a string's digest cannot be converted. A ban of 0 does bind the empty string.
- `--release-deleted-in NAME` also disregards that name's deletes since the restore.
- A restore brings back the backup's properties, so it can turn `tidewater.deletes_are_bans` off.
- An unrelated collection's deletes do not count merely because it had the target's name. That includes one whose rows were exported and imported.

## The tests that were changed or deleted

Every change since 726f238 to the tests of backups, restores and the record of takedowns was compared with what it replaced.

- The tests on real clusters are as strict. Each still asserts its takedowns. Where one expected a relisted row to be kept, it now requires that row to be held, named and brought back by a release that changes nothing else.
- The unit tests of ordering a write against a delete went with that code. No write overrules a delete now, which is stricter.
- **The deleted unit tests of rollbacks checked each gap's interval, and their replacement checked only its collection's name.** An operator repeats the deletes of that interval.
  Some stories were gone too: a copy's note of a dropped original whose ID is used again, an earlier namesake that comes back, and the row that another cluster holds after an undone drop.
  `TestRollbacksKeepTakedownsAndGiveExactGaps` has those stories and the intervals, for old and new manifests. The code passed it unchanged.
