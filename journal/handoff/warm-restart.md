# Warm restarts

## The problem

A query node wiped its folder at every start, and fetched and encoded every row again. That took about 23 s for 10M rows of 128 dimensions, and the target was 5. The danger in keeping anything is that an old file knows nothing of later deletes.
[The manual](../../docs/design/handoff-and-compaction.md#warm-restarts) describes what was built.

## The design

[The plan](region-image.md) had an immutable image of each base and each run, with rows numbered by their positions in the store, so that the deletion vector fits. It rejected one growing file for each region,
because of rival views, torn tails, and nodes that number their rows differently. We built the growing file after all.

What changed is that [checkpoints](checkpoints.md) gave every stored row an entry: its key, and a hash of all its contents. A restart can therefore match an image's rows to the live entries by content, and needs no positions.
A row of an abandoned view matches nothing, a lost tail is read from the store, and a borrowed region's image is as good as any. That removed four parts of the plan:

- Building each run's image from memory, which would have written every new row to the local disk twice.
- Syncing and renaming, which would have delayed any log on the same disk.
- A file of vectors for each run, where searches now find a record by its number in one.
- Copying images between peers. A loan already copies a region, and writes its image as any load does. It encodes rows again if the lender has their vectors.

The price is 14 bytes a row from the store, and a hash table lookup, which was a sixth of a restart's processor time. Two rows with one key and equal attributes are told apart by a 32-bit fingerprint of the vector.
The later is preferred, so a wrong one needs both a collision and a disk that lacks the later row.

A restart cuts both files and appends to them, so a backup could pair the vectors of one life with the codes of another, each with sound checksums. Each process therefore has its own salt for the records that it writes, and the image says which.

**The planner does not wait for a restart,** as the plan had it. That would slow the repair of every node that never returns. The node reports its images instead, and gets back in one move the regions that still lack a copy.
Our first version let the layout give it other regions in the moment before its first answer. Nothing is now moved to a node that has not answered.

## Measurements

    scripts/restart-trial.py FOLDER TIDEWATER --rows 10000000 --rate 0 --restarts warm,empty,warm,warm --down 7

Each of two query nodes had all 10M rows, of 128 dimensions. The cluster was idle, on eight cores of a busy 32-core AMD EPYC machine, with the store in memory. The time is from the start of a killed node until a published view gave it every region and it served them.

| Disk | Seconds | Rows taken from images |
|---|---|---|
| Kept | 4.8, 5.8, 4.4 | 9.91M |
| Emptied | 16.0 | None |

So two runs of three met the target. The images were probably in the page cache. After a reboot their 1.5 GB would take 3 s of a disk that gives 500 MB/s, partly overlapped. No restart of this size has been timed under load.

The first profile had a third of the time in growing the key index, a seventh at a step. A batch of loads now reserves its room.

An image adds about 150 bytes a row to the 524 of the vectors, at 128 dimensions. Writing it was 0.14 s of the 0.97 s that a query node spent appending rows, in one profile. Small blocks wait in memory until there are 16 KiB (64 since [later work](../performance/cheaper-upkeep.md)),
because at 300M rows a seal gives a region only about twenty rows.

## Faults

`query-images` and `query-images-without-vectors` restart nodes on disks from two checkpoints ago, and with flipped bits and cut files. `query-power-cuts` shuts down each node's ext4 file system without a flush, six times.
They catch three planted bugs: a deletion vector that forgets the one before, a restart that believes an image's rows are live, and one that misses the later deletes.
The second survived at first. It needs two edits to one file, since the checkpoint's digest stops it otherwise, and the harness applied only the last.

## What is left

- Only the last record of a file of vectors is checked at the start. A damaged one elsewhere is found by a read, which is refused, and the region is loaded afresh. Checking all would mean reading four times as much.
- Rows of the deltas since the checkpoint are fetched and encoded again, although the image has most of them.
- If the store is down, nothing is restored, and the node borrows from other owners only where it did before.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Warm restarts

A query node appends each row's key, attributes and codes to its region's [image](../../internal/role/query/image/image.go), a checksummed file beside that of the vectors. Neither file is synced, and neither says which rows are live. A third small file does, as of a recent view.

1. A starting node [finds](../../internal/role/query/sealed/folder.go) its images and reports them. The planner [gives back](../../internal/role/coordinator/planner/images.go) the regions that still lack a second copy.
2. For each region it reads the entries and the deletion vector from the store. It [takes](../../internal/role/query/sealed/restore.go) a row from the image only if a live entry has the same key and the same hash of the whole row.
3. It reads any other live rows from the store, compares the count and the digest with the checkpoint's if there is one, and applies the later deltas. Only then does it serve the region.

So an image may be old, torn, or hold rows of views that were never published. One of another format is deleted, and never migrated. A damaged vector is found when it is read, and the region is then loaded afresh.
An image is [deleted](../../internal/role/query/images.go) as soon as the views do not name its region. One that is not used goes after a minute, or up to ten while regions are loading.
A node that starts with a nearly full disk does not wait, and loads its regions afresh. Either way it first reads the image's rows from the store, and keeps the image if it cannot. No region is restored while the store is down.

If a file in the store is damaged, the node [loads the region from its three files alone](../../internal/role/query/sealed/salvage.go) and applies the deltas since. The damaged file is then mended from that copy.
