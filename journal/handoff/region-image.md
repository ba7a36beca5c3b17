# The region image (superseded by [checkpoints](checkpoints.md) and [warm restarts](warm-restart.md))

This was the agreed design for warm restarts, copies between peers, and the files of a checkpoint. Those two entries say what was built instead, and why.

## The problem

A query node wipes its folder at every start, and encodes every row again from the object store. That takes about 23 s for 10M rows of 128 dimensions, and the target is 5. Borrowing from a peer is a second format, with its own paging and checks.
Keeping anything on disk has one great danger: an old file knows nothing of later deletes.

## The options

| Option | Restart | Against |
|---|---|---|
| Dump a region's memory, at shutdown or now and then | Quickest | It holds liveness and rows of unpublished views. Every dump writes the whole region, and a crash leaves an old one or none |
| One growing file for each region | Quick | Rival views and torn tails need a log's care. Two nodes number their rows differently, so no bitmap fits both |
| Keep encoded rows in the object store | 2 minutes against 4, for 300M rows on 12 machines (modelled) | Each rewrite is 60% larger, and the codes become a format that must open for ever |
| Search mapped files in place | No load | Small pages slow the search by 28% (measured at ef1d3e8), and a bad disk becomes a signal |
| **An immutable image of each immutable file in the store** | About 3 s (estimated below) | It keeps dead rows on disk until compaction |

On one core of a busy machine, loading 100,000 rows of 128 dimensions from a store in memory took 1.20, 1.26 and 1.37 µs a row. Adding the same rows already encoded, with their keys and the key index, took 0.26, 0.30 and 0.30.
That leaves out deriving the short codes, and a key index too large for the cache. The rows that a load reads are about 160 bytes each. So 10M rows take 3.2 s of a disk that gives 500 MB/s, beside 3 to 6 s of processor time that regions share among the cores. The disk binds, which is why a load must not read the vectors.

## The rule

**An image is the encoding of one source, and has every row of it, in the source's order.** A source is a base file or a run. An image is the same whatever has been deleted since, so it cannot tell which rows are live, and it is never out of date.
It is either that of a source which the view names, or garbage.

## What a checkpoint publishes

A region's rows have *positions*: those of its base in the file's order, and then those of each run. `view.Region` gains:

    Checksum   uint32 // of File's directory; 0 for a file from an older release
    Checkpoint struct {
        Through hlc.Timestamp // a frontier; deltas up to it are no longer needed
        Runs    []Source      // {File, Label, Rows, Checksum}; oldest first
        State   Source        // one part of the newest checkpoint file
        Live    int           // and Digest uint32, as owners report them at Through
    }

A checkpoint file serves a group of regions. For each it has a run, which is a `segment.Block` of the rows added since the last checkpoint that are still live, and a state. The state lists the sources that it is for, a bitmap of their dead positions,
and the current attributes of every [edited](../log/edit-record.md) position. A state is whole, not a difference. Merging runs renumbers positions, so it writes a new state in the same view.

A region is its sources, less the state's dead, and then the deltas after `Through`. The planner publishes a checkpoint only if its `Live` and `Digest` equal both owners' at that frontier.

## The files

They use the container of `storage/segment`, with two new kinds, so each part has a checksum and can be read by itself. They are named `COLLECTION/HASH.codes` and `.rows`, where the hash is of the header's identity.

| File | Part | Holds | Read |
|---|---|---|---|
| `.codes` | Header | The identity: cluster ID, collection ID, the source's file, label and checksum, dimension, metric, and `rabitq.Format`. Then the number of rows, the centroids' checksum, and a random `Encoding` number | At load |
| | Centroids | `rabitq.Centroids`, in a base's image only | At load |
| | Blocks of about 1 MiB | In columns: cells, keys, fingerprints, attributes, and each row's record, which is its `EncodedRow` less the refinement | At load |
| `.rows` | Header | The same identity and `Encoding`, and whether it has vectors or refinements | At load |
| | Records of one length | As in today's `originals`: the vector or refinement, its origin in the store, and a checksum seeded by `Encoding` and the position | By searches |

Short codes, principal axes, the key index, zone maps, uniform cells and scalar indexes are derived at load, and are in no file. `rabitq.Format` is raised whenever a record's meaning changes. An image of another format is deleted, never migrated, and a golden test catches a change that forgets to raise it.

Processors round differently, so two nodes' images of one source may differ in their bits. A refinement fits only the codes that it was made with, which `Encoding` ensures. A run's codes fit only the same rotated centroids, which their checksum ensures. A run that does not fit is encoded again from the store.

A node writes an image while it loads the source: to a temporary name, past the page cache, then sync and rename, `.rows` first. Failing to write `.codes` costs only the next restart. A node that is already serving a region builds a new run's image from the rows in its memory, matched by key against the run's list and checked by fingerprint.
It fetches those that it has shed. Rows from the deltas after the checkpoint stay in a scratch file, which is wiped at every start, as now.

## Loading

There is one path. Only the first step depends on where the bytes come from.

1. For each source that the view names, get its image: from the disk, or else from an owner, or else by encoding the store's file. A peer serves `ReadImage{Identity, Encoding, Rows bool, Offset, Length}`, which returns bytes of its file and knows nothing of views. The copy is written to disk and checked as any other.
2. Read the state from the object store, and verify it against the view's checksum. If the store is down, an owner may supply those same bytes from its memory. They are never kept on disk.
3. Add each live position's row, with its edited attributes if it has any. A row's number in memory is its position, so dead ones leave gaps, which take a key's room but have no codes and no entry in the key index.
4. Compare the count and the digest with the checkpoint's. If they differ, delete the images and load from the store. If they differ again, report damage.
5. Apply the later deltas, as today.

A region is `Fetching`, `Loading`, `CatchingUp`, `Serving` or `Failed`, and only the type for the fourth has a method that gives a snapshot. The view comes from the store or the coordinator, never from the disk. A region with no checkpoint has one source and no dead positions, so images do not have to wait for checkpoints.

## Why it is safe

| Event | Outcome |
|---|---|
| The disk is a week old | Its sources are no longer named, or they are and the view's state hides their dead rows |
| It belongs to another cluster, or the store was rolled back | The identity differs. File names have a random part, so none is used twice |
| A bit flips, or power is cut during a write | A block fails its checksum at load, or a record does when it is read. The image is deleted, and the region is loaded again |
| A peer's memory or disk is bad | The checksums were made when the rows were encoded, and the peer only copies them. The digest covers keys and attributes once more |
| A peer replaces its image during a copy | `Encoding` no longer matches, and the copy starts again |
| The metric changes | It is part of the identity |
| A compaction's output is never published | Its image is garbage, like any other that no view names |
| A wrong bit in a deletion vector | The owners computed their digests from the deltas, independently, so it is not published |
| A restart while the store is down | The node does not serve until it has a view and the states |

**Erasure.** An image has exactly the rows of its source, and is deleted when no view that the node serves or keeps names that source. So it lasts no longer than the store's file, and the deadline holds. A rewrite for erasure must replace the runs and the state too, and a group's checkpoint file goes only when all its regions have let go of it.
A starting node deletes whatever the newest views do not give it, including dropped collections. If it has read no view within two minutes, or starts without the query role, it wipes the folder, as it does today.

## The order of work

| Step | Files | After |
|---|---|---|
| 1. Export the container's builder and reader over an `io.ReaderAt`. Add `Source`, `Checksum` and `Checkpoint` to the view | `storage/segment/file.go`, `storage/view` | |
| 2. The format, with golden and fuzz tests. Add `rabitq.Format`, and a way to export and add a record without its refinement | `role/query/image`, `rabitq/export.go` | 1 |
| 3. Load through images, keep the folder, and collect garbage | `sealed/{region,append,originals,vectorcache}.go`, `query/{server,load,follower}.go` | 2 |
| 4. `ReadImage`. Delete loans, and keep pages only for compaction and repair | `query/{page,peers}.go`, `sealed/{borrow,page}.go` | 3 |
| 5. Checkpoint files, `Replay` from them, and their job | `storage/segment/{checkpoint,replay}.go`, `indexer/checkpoint.go` | 1 |
| 6. Schedule checkpoints, compare digests, and wait out an announced restart | `coordinator/planner` | 5 |
| 7. Load from a checkpoint, and build runs' images | `sealed/checkpoint.go` | 3, 5 |

One person takes 2 to 4, and another 1 and 5 to 7. Plant two bugs: skip the deletion vector when every image is on disk, and serve before the deltas are applied. The test of erasure already searches every file.
