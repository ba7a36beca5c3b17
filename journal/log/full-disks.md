# Full disks

## The problem

When sealing paused until the logs' 40 MB disks were full, the shard took no writes again, even after sealing resumed. And a
bulk load that filled a disk shared by every role left six cores busy with retries, and deletes refused.

On a 1 GiB tmpfs under `tidewater up`, the old program stalled after 161 MiB of rows. Deletes and strong reads failed, and nothing had
recovered 160 s later. At that size the retries used 0.45 to 0.81 of a core; we did not reproduce the six.

## The causes

1. Only the backlog limited inserts, and its least limit is 256 MiB. Nothing looked at free space.
2. A failed log write was retried unchanged for ever. Only a checkpoint removes old files, and it waited behind that write.
3. A log file is removed by the trim after the one that ends it, which on an idle shard came 30 s later.
4. Seals, compactions and loads were retried every 250 or 500 ms, and each did all its reading and encoding before it failed.
   Their leftover files could be condemned only by a new view, and none was being published.

The `full-disks` scenario missed this because it fills one disk at a time, from outside, and then removes the filler. The cluster
never filled a disk with its own data, and never had to free one by itself. `flood` fills the backlog, on a large disk.

## What we chose

**One order in which work stops**, in package `disk`: inserts at a reserve of a quarter of the disk or 2 GiB, compaction at a quarter of
that, and other large files at an eighth. Small writes are never held back. There is no setting.

**The leader admits an insert if a majority has room.** Replicas report their room in every Raft message. The leader's own disk alone
would say nothing about the disks that must commit the next delete, and the least of all three would let one full disk stop the
shard. Reports are up to 150 ms old, so the leader subtracts what it has lately admitted. If the store is on the log's disk, each inserted byte is
charged seven times: three logs, a seal file, a delta and two query nodes. Otherwise the disk would fill with logs that could not be sealed.

**A checkpoint replaces a failed write that it covers.** A replica with a full disk goes on applying and trimming in memory. Once its
snapshot passes the start of the failed write, it writes the snapshot in its place, which is small and frees every old file. With
little room, a log is also trimmed every 2 s.

**Two ballasts.** A threshold does not stop another program, so a stream node allocates two files of up to 16 MiB. One is given up when the disk is
full, for deletes and ticks. The other is given up only for that checkpoint, because a replica in a full minority still gets
inserts, which would use a single ballast at once. The files have no names, so they are not copied with the folder and cannot be left behind.

**The planner starts a compaction only if it fits**, after the seals and compactions in progress. After a failure it runs one at a time,
doubles its pause up to 4 s, and publishes a view to condemn the leftovers. Query nodes back off in the same way.

## Wrong guesses

- We first charged a compaction three times its live rows. After half the rows were deleted, six compactions took the disk down to
  its last eighth of the reserve, and a seal failed. Up to a quarter of a region's rows had been evicted, and were written again. They are now counted.
- We expected regions to be small beside the reserve. At 768 dimensions the whole collection stayed one region of 180 MiB, and rewriting half
  of it would not have fitted. A region is now at most an eighth of the store's reserve.

## Results

All are on a 1 GiB tmpfs that held every node and the store, with two query nodes and one etcd. Each is one run.

| Case | Result |
|---|---|
| Inserts of 128 dimensions until refused, then half deleted | Refused at 170 MiB of rows, using 0.15 cores. Inserts were taken again 21 s after the deletes. This was before both corrections |
| An import of 700 MiB at 768 dimensions, then half deleted | Held at 163 MiB, using 0.47 cores while it kept retrying. Free space was 95 MiB at its least, and no node logged a warning. Inserts were taken again after 10 s |
| Inserts until refused, then the collection dropped | A new collection took inserts 0.8 s later |
| Another program fills the disk | Deletes and a drop worked, using 0.15 cores. Inserts were taken 0.4 s after the space was freed |

## What is left

- A store or a query node disk that no log shares does not stop inserts, since writes are promised to go on without them. Once it is full, deletes are
  taken but wait to be sealed behind the inserts, so only a drop or more space helps.
- A program that takes every freed block at once takes the ballast too.
- Deletes are never refused for space. With sealing stopped, enough of them use up the reserve.
- Each shard's leader assumes that it has all the room. The reserve absorbs the error.
- etcd has no ballast, and may exit on a disk with no space at all.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Each disk has a reserve: a quarter of its size, up to 2 GiB. As it fills, work stops in this order, and it resumes with no restart.

| Free space | What stops |
|---|---|
| Under 1.25 times the reserve | Nothing. The status shows `disk_nearly_full` |
| Under the reserve, on most of a shard's log replicas | Inserts to that shard are refused as `overloaded`, and so is any insert that would take them there |
| Under a quarter of the reserve, in an object store that is a folder | Compactions and merges. Each starts only if its output fits above that line, or its region is all but empty |
| Under an eighth of the reserve | Writes of more than 256 KiB of rows to that store, or to a query node's cache. They are retried every 4 s |
| None | Nothing at first. A stream node holds up to 32 MiB in files that have no name, so `df` counts them and `du` does not. It gives half to deletes and ticks, and keeps half for trimming its logs |

If the store is on a log's disk, as with `tidewater up`, an insert needs seven times its size, for all its copies, and so
a fast load may be refused for a few seconds before the disk is full. To make room, delete rows or drop a collection. Deleted
rows free their space once their region is compacted, which needs room for three copies of the region's live rows, so regions are smaller on a small disk. A drop needs almost none.

If the store is a folder on another disk, an insert is refused when sealing it would take that disk into its reserve, so deleting rows makes room there too.
A bucket at its quota, a folder that another program has filled to the last byte, or a query node's full disk does not stop inserts at once. Sealing stops, and inserts are
refused when the backlog or the log's disk is full. Add space, drop a collection, or delete rows, among them those that are not yet sealed: a seal leaves out rows that are deleted.
Deletes take room too, some tens of bytes a key, before they free any. If the store has less than that left, only space or a drop helps, as may happen to a bucket at its quota ([bug 156](../bugs/bug-156-full-bucket-of-narrow-rows.md)).

A meta node's etcd member allocates 24 MiB when it starts, and works in that. If it has no room to start, or a write fails later, the node's status shows
`etcd_failed` and its other roles go on. The member starts again by itself once there is room. After 64 fatal errors in one process it stays stopped, since each
leaves memory behind, and the status says to restart the node.
