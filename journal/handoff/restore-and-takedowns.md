Superseded in part by [one rule for restores](restore-rule.md), which decides which deletes count. The record, its gaps and the opening still work as described here.

# A restore that can prove it knows every takedown

## The problem

Tests written from outside the project showed three ways in which `tidewater restore` brought back a deleted row
and printed no warning.

1. The row was deleted in a copy made with `--as`. The record was filed by collection name, and a restore read only the backup's name.
2. The row was deleted while the restore ran. The record was read once, before the load, and the new collection served clients from the start.
3. A file of the record was lost. A seal with no deletes wrote no file, so a missing file looked like a quiet interval.

Our own tests missed these because each of them stopped its writers before restoring, deleted only under the first name,
and damaged only the backup's files. They tested the cases that [the first design](backups-and-erasure.md) had thought of.

The alternatives below were weighed on paper, and not measured.

## Proving that the record is complete

- *A checksum or count in the view* would show that something is missing, but not which interval, and views are deleted with a dropped collection.
- *A chain of files, each naming the one before*, needs a writer that knows its predecessor. Any replica may seal, and a seal may be repeated with other bounds.
- *A file for every sealed interval, even an empty one,* is what I built. The [reader](../../internal/storage/takedown/record.go) checks that each shard's
  intact files cover the interval that it needs. Loss, damage and expiry are then all one thing, a gap with exact bounds. The cost is one small put
  for each shard and seal in a workload with no deletes; a workload with deletes paid that already.

Unsealed deletes now come from the gateway's mirror, so a restore no longer waits for a seal. When a [drop](catalog-changes.md) commits, each shard's
leader writes a last file whose interval has no end, so the loss of that file shows too.

A gap used to be a warning, and is now a refusal until the operator gives `--accept-missing-takedowns`. A script does not read warnings.

## Which deletes count

Every restored collection notes its root, the collection to which its rows were first written. Collections with one root are related.
Linking them by name instead would join two unrelated collections that were both once restored as `tmp`. Dropped relatives are found
in the catalog's old versions, and not by listing the record, since a lost folder must be noticed.

My first idea was to replay every delete ever made in any relative. That loses data: while clients write to two copies during a migration,
a key that is deleted and written again in both would vanish from every later restore. So a backup notes how far each relative's log has got,
and only later deletes count. These are positions in each relative's own log, so clocks do not matter. The one exception is a relative that had the
name being restored to, since its clients would see a row return. There a delete from before the backup wins, even over a later write in the
backed-up collection, because a backup does not hold the time of each row.

The deletes that a restore itself replays are written to the new collection's log, and would look like fresh takedowns to a backup made
meanwhile. The catalog therefore notes when the restore finished, and nothing earlier counts.

## Deletes during the restore

- *Load under a hidden name and rename.* There is no rename, and a killed restore would leave an invisible collection that uses space.
- *Refuse deletes in the source while the restore finishes.* That is exact, but a restore must never block a takedown.
- *Keep the new collection closed, catch up, and then open it* is what I built. The command catches up from the record. The
  [last step](../../internal/api/admin/restore.go) runs in a gateway, which replays from its mirrors, opens the collection and replays again. If the command did that,
  pausing or killing it between the steps would leave an open collection with a deleted row.

The command must now keep each row's key and not only its digest, which is 24 more bytes a row and the string, if the key is one.

## The moment of opening

I first left one gap on purpose: a delete acknowledged between the last replay and the opening reached the copy just after it opened. I thought that no client
could tell that delete from one made after the restore. The `every-workload` scenario showed otherwise, once in many runs (seed 14729273026978344811). Two rows were
deleted in the original, a read was then told that the copy was still being restored, and a strong read a millisecond later found both rows in it. The checker was right, and is unchanged.

The cause is that the refusal tells the client something: that the restore is still following deletes. No number of replays before the opening makes that true, since there is always a
moment after the last. The choices were these.

- *Hold the original's deletes while the copy opens.* A paused gateway would then block takedowns.
- *Have every read of a new copy consult the original's log for a while.* That puts a second collection on the read path, and "a while" has no safe length.
- *Stop refusing before the last replay* is what I built. The catalog has a third phase, opening, in which calls wait. The last replay starts after that phase is stored, so it includes every delete that
  was acknowledged before any refusal. It costs a restore one more change of the catalog.

The new test holds the gateway up for 300 ms in each replay, and my first version then never finished. The original's deletes were sealed out of the gateway's mirror between two replays, and each
repeat of the step began again from its first. A repeat now resumes from the phase in the catalog.

There was a second hole of the same kind, found while reading for the first. A gateway refused from its cached catalog, so one that had missed the news could go on saying "being restored" after the copy
had opened. It now reads the catalog before it refuses.

## What is left

Bugs [8](../bugs/bug-008-restore-erases-new-writes.md), [10](../bugs/bug-010-killed-restore-opens.md), [11](../bugs/bug-011-gap-in-an-earlier-namesake.md) and [12](../bugs/bug-012-row-written-after-its-takedown.md) have since changed some of what this entry describes.

- A delete acknowledged while the copy is opening may reach it just after it opens, or not at all. No client can then have seen the restore still running, except by the command not having exited.
  If the gateway dies in that phase, the command repeats the step, or fails and says to drop the copy.
- The restore ends at its last look at the source's logs, and the command exits a little later. I ran four restores of 100,000 rows while
  four clients deleted from the source without pause. Each restore met 209 to 247 deletes, and missed 7 to 14, all acknowledged in the
  last 32 ms before the exit. The command now prints its cut-off for each live relative. I considered having the gateway go on replaying after its
  reply, but then a script that restores a copy and at once deletes from the source would lose those rows in the copy too.
- A copy in another cluster is known only through its backups.
