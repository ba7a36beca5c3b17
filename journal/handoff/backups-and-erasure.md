# Backups, takedowns and erasure

Three wishes pull against each other. A backup needs old files to stay, erasure needs them to go, and
a restore must know what was erased. I built one design for each. The alternatives below were weighed
on paper and not measured. The record of takedowns was [later rebuilt](restore-and-takedowns.md): it is now
filed by ID, and a restore refuses unless it is complete.

## One timestamp

A published view is already a snapshot, but its files are deleted about ten seconds after it is
replaced. Pinning that view alone needs a handshake with a collector that may have already chosen what
to delete, and a retry when it loses. Instead a reader writes an empty *hold* file, and only then reads
the newest view. A collector that sees a hold does nothing; one that missed it had chosen a view no
newer than the reader's, and so spares its files. The hold lies in the folder that the collector lists
anyway, so it costs no request, and its name has an expiry, so a dead reader cannot stop erasure for long.
The price is that all garbage waits while a backup runs.

Copying the view's files would be quicker than writing Parquet, but they hold dead rows, which would
then be in backups made *after* their takedown. Parquet also makes a restore just an import with a
filter, and lets other programs read a backup. The cost is that a restore indexes everything again.

## What was deleted since

- *The deltas* list changed keys, but do not tell a delete from an insert, and must go to erase those keys.
- *Comparing with the live collection* needs no record at all. It fails after a drop, which is when
  people restore, and it brings back a taken-down listing whose key was used again.
- *A record of its own* is what I built. The stream node writes it beside each seal file, because only
  there is a delete followed by an insert still visible. That is one more small put for each shard
  and seal, in parallel, and none if there was no delete. Nothing is added to the path of a write.

It holds 16 bytes of SHA-256 and not the key, or it would defeat erasure. It is filed by name and not
by ID, so that it outlives a drop and goes on after a restore. It is kept for 7 days; at 5,000 deletes a
second that would be about 50 GB, which is why it is not longer. Each backup copies the part since the
last, so the chain reaches further back, and survives the cluster.

## The last seconds before a drop

A drop removed the logs with whatever was unsealed, so a row deleted just before it came back in a restore. We
had left that with a warning, though a drop is exactly what comes before a restore.

- *Seal, and then drop.* A delete can be acknowledged between the two, and a stalled collection could never be dropped.
- *Close the logs with an entry first.* That needs a majority too, and a drop that died half way would leave a
  collection that serves rows and refuses to delete them.
- *Have the dropping gateway record its mirror.* If it dies just after the catalog changes, the deletes are lost.
- *Each replica records its own disk before removing it* is what I built. (It has since been replaced: see [catalog-changes.md](catalog-changes.md).) An acknowledged
  delete is on a majority of those disks, and once a majority has stopped nothing more can commit. The drop waits for none of it.

A replica reads its files and not its memory, so one that was down at the drop does the same on its return, and
finds the name in the catalog that created the collection. It cannot tell what had committed, so it records every delete
that it holds. One whose outcome was unknown may thus be left out of a restore, which is the safe side. A restore first asks
each stream node to finish, and warns only if those that are silent could be a majority. Two replicas' tails can differ
between the same two times, so a file's name now ends in its hash instead of its shard.

## Erasure

One delete among thousands of rows met no trigger, and stayed for ever. Rewriting only the region that
holds it is not enough: its key is in a delta, which stays until every region has passed it. So each
delta now says when its earliest change was, and at half the limit all older regions are rewritten.
The deadline is in the view, so a new coordinator keeps it. Compaction's own deltas have no changes,
so an idle collection comes to rest; a test checks that.

With a limit of 5 minutes, on real processes, the marker was last seen in a seal file after 9 s, a log
after 32 s, a query node's cache after 152 s, a base file after 154 s and a delta after 159 s.

## Under load

One run, on a shared machine at load 125, with 500,000 rows of 128 dimensions and the benchmark at 300
queries a second. During it I made two backups to SeaweedFS and an export, and drained a stream node
(7 s) and a query node (5 s; both include 4 s of waiting to be sure). None of 27,063 calls failed or
was wrong. The p99 of writes was about 12 ms in most 5 s steps, but 180 and 117 ms in two, at about the
ends of the first backup and of the export; I did not find out whether that was their syncs on the shared
disk. The run missed the benchmark's condition that compaction run in the window, as it would at that rate.

| | Seconds | Rows a second |
|---|---|---|
| Backup to S3 | 12.5 | 41,000 |
| Export | 8.8 | 58,000 |
| Restore from S3, leaving out 9,249 later deletes (no other load) | 13.5 | 37,000 |
| Import (no other load) | 12.4 | 42,000 |

The benchmark's own loader did 178,000 rows a second. An import has one batch in flight, to keep the
file's order, and nothing here has been tuned. Files were exchanged both ways with pyarrow by hand.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Logs and seal files lose it within a couple of minutes, and a [change feed](../../docs/guide/change-feed.md#limits) by three quarters of the limit.
At half the limit, every region that has not
been rewritten since is rewritten, so the limit must be over twice what compacting the whole
collection takes. A client's `compact()` starts the same work, within [the budget](../../docs/operate/compaction.md). A
[test](../../test/operations/erasure_test.go) searches every file for the bytes.

A node that is restarted without the stream role keeps running the logs that it has, and so keeps erasing from them.
It shows `logs_left_behind` until other stream nodes have taken them over. If that lasts, add a stream node.

The limit does not cover:

- A node that is down or cut off, which catches up when it returns. Wipe a retired node's disk.
- Time in which nothing can be compacted (`ErasureLate`), or a backup or export is running. One that
  dies keeps the old files for 5 minutes more.
- A query iterator that began before the delete. It never returns the row, but query nodes and the store may keep its bytes for up to an hour.
- A file that the store refuses to delete, as under a legal hold, even if its collection has been dropped. After a minute the coordinator's status shows `erasure_stuck`.
- Rows with the same key in other collections, such as the old one after a change of model. [`tidewater audit`](../../docs/operate/audit.md) names them.
- Backups and exports made before the delete, and a bucket's old versions, if it keeps them.
- Blocks that a file system has freed, and memory. Encrypt the disks.
- The digest of a [banned](../../docs/guide/bans.md) key, with the ban's caller and reason, which are kept for ever.
- The key's digest, kept for the [horizon](../../docs/operations.md#the-horizon), and in the [audit log](../../docs/operate/audit.md) for its retention. It confirms a guessed key, and tells nothing else. A collection that was restored,
  or that a copy was restored from, keeps the digests of written keys for as long. Backups copy both kinds.
- A shorter digest of the key in the record of last writes, with the time of its delete, which is kept until it [expires](../../docs/operations.md#the-horizon). It confirms a guessed key, and integer keys are easy to guess.
  That record also keeps a digest of each call, which confirms a guess at the whole of what the call wrote.
