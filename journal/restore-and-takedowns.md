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
- *A file for every sealed interval, even an empty one,* is what I built. The [reader](../internal/takedown/record.go) checks that each shard's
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
  [last step](../internal/admin/restore.go) runs in a gateway, which replays from its mirrors, opens the collection and replays again. If the command did that,
  pausing or killing it between the steps would leave an open collection with a deleted row.

The command must now keep each row's key and not only its digest, which is 24 more bytes a row and the string, if the key is one.

## What is left

- A delete acknowledged in the source between the last replay and the opening reaches the copy just after it opens, so the copy can show
  that row for the length of one catalog change and one delete. If the gateway dies in that moment, the command fails and says to drop the copy.
- The restore ends at its last look at the source's logs, and the command exits a little later. I ran four restores of 100,000 rows while
  four clients deleted from the source without pause. Each restore met 209 to 247 deletes, and missed 7 to 14, all acknowledged in the
  last 32 ms before the exit. The command now prints its cut-off for each live relative. I considered having the gateway go on replaying after its
  reply, but then a script that restores a copy and at once deletes from the source would lose those rows in the copy too.
- A copy in another cluster is known only through its backups.
