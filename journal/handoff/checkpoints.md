# Checkpoints with deletion vectors

## The problem

A region kept every delta since its base, and a delta lists every key that the whole collection changed. So a compaction or a loading node read and looked up all of those keys: about 750 deltas at 300M rows, and 100,000 at 4 billion (modelled).
A soak of ef1d3e8 wrote 6.1 bytes to the store for each inserted, and read 14.7. The targets were 6.5 and 7.5. [The region image](region-image.md) has the plan, and [the manual](../../docs/design/handoff-and-compaction.md#checkpoints) what was built.

## Where we left the plan

| The plan | What was built | Why |
|---|---|---|
| Each region lists its runs | The view lists checkpoints, each with its regions | Every Prepare carries a node's regions as JSON, and ten to thirty runs would have made each several times larger. A list in the view travels as differences, and gets garbage collection, holds and reverts as deltas do |
| Index nodes cache their groups' keys | Base files and runs have a part with a key and a hash for each row | A cache ties groups to nodes, and a miss reads all the vectors, since a block has one checksum. The part adds 2.6% to a file at 128 dimensions. A base from an older release is read whole until it is compacted |
| A checkpoint every minute, or every five | Once the deltas weigh 16 bytes for each stored row, and 24 seals have passed | That bounds the entries read to one byte for each inserted, at any size and rate. It gives three minutes at 300M rows and the full rate |
| Merging is deleted | It stays, for light writes | A trickle into 300M rows would otherwise leave thousands of deltas, or read 5 GB of entries to fold a few kilobytes. It is skipped if a checkpoint will come within 128 deltas, since both would write 7 bytes for each inserted |
| Runs are merged | They are not | A region's runs and deltas may weigh only as much as the bases before it is compacted, so it has at most a run for each 16 bytes of a row |
| Compaction reads only files | It usually borrows from an owner | At 300M rows the keys changed since a checkpoint still weigh more than a region, and the target for reads needs it |

Owners could have supplied the deletion vectors, since they have already done the join. We did not build that, because their digests would then check nothing. The digest now covers the vector's fingerprint too.

## Reading less

We expected checkpoints to halve the bytes read. They cannot. Of the 14.7, seal files are 1, owners' reads of deltas 2.2, merges 1, compaction's input 3.8, and the two owners' loads of its outputs 5.6. Checkpoints only replace the merges, and add the entries.
So an index node now keeps its outputs for 5 s, and their new owners read them from it. Only those loads ask it. Offering deltas as well would save 2.2 more, but a stalled index node would then delay seals by 3 s.
The price is that nobody reads the store's copy of an output before it is published, as was already so in a bulk load. Its put carries an MD5. A folder's files are not offered, since the page cache has them.
Reading that code also found [bug 308](../bugs/bug-308-a-writer-answers-for-the-store.md).

    scripts/restart-trial.py FOLDER TIDEWATER --store s3://... --rows 300000 --rate 600 --age 80 --seconds 150

| Bytes for each inserted, on SeaweedFS | Written | Read | By index nodes | By query nodes | Rows rewritten for each inserted |
|---|---|---|---|---|---|
| Before, 91741766 | 6.32 | 14.03 | 6.25 | 7.50 | 2.68 |
| Checkpoints, and outputs from their writer | 6.52 | 9.13 | 6.26 | 2.52 | 2.92 |
| **And checkpointed regions borrowed from an owner** | 6.18 | 7.25 | 4.21 | 2.67 | 2.73 |

Each ran once, the last for 300 s. Bytes written follow the rewrites, so the first column shows no change. Checkpoints by themselves gained nothing here, where a region has only a few dozen deltas.
The last step gives up replaying the files as a check on the owners, but only for a region that a checkpoint has checked. A compaction still replays if it starts while the owners are reporting on a draft.

A large collection's compactions already borrowed their input. They used to borrow from both owners and compare them. They now borrow from one, and check the rows against the digest that both reported.
At the full load that should spare query nodes 90 MB/s of reading and sending. That is arithmetic, and was not measured.

## The cost of a job

    go test -run NONE -bench Checkpoint ./internal/storage/segment

The benchmark has one job's keys at 300M rows: 14M stored, and 13.5M changed in 90 deltas. It ran on a 32-core AMD EPYC machine with a load average of over 100, so only the ratios mean much.

| | Seconds |
|---|---|
| Replaying one region through the 90 deltas | 0.63, 0.83 |
| Reading it from the checkpoint | 0.009, 0.013 |
| A job that reuses the replay's hash table, 2M stored rows at a time | 3.1 for each 2M, so about 22 |
| **A job with a Bloom filter of the stored keys, and a table of the changes that pass it** | 6.0, 7.1 |

The first job also held every delta's keys, which would have been 2 GB just after an upgrade. The second streams them. A round at 300M rows is 22 such jobs in three minutes, or under a core.
Its first order of groups, by owners alone, would have let those that were done come due again before the rest had had a turn. The group that is furthest behind now goes first.

## What is not known

- Nothing has run above 10M rows. At 4 billion rows of 768 dimensions the rule gives a checkpoint every seven minutes, and each of 300 jobs reads all 30M changed keys. Groups should then be larger. Choosing a group sorts the regions, which was 15% of the planner's time at 12,000.
- A checkpoint stays whole until its last region is compacted, whereas old deltas were rewritten without the regions that had gone. We estimate that the store holds a tenth more under steady churn.
- Views are still stored whole beside their differences. That is 1.3 MB each at 300M rows, and 1% of the bytes written at 4 billion. A chain of differences would make the newest view depend on many records, of which only one has a spare.
- The simulator's runs are short, and few reach a checkpoint. The planner's and the query node's model tests, and the fault suite, make them constantly.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Checkpoints

A region is its base file, the **runs** of its checkpoints, one **deletion vector**, and the deltas since its newest checkpoint. Its rows have positions: those of the base
in the file's order, and then those of each run. A run holds the rows that were added between two checkpoints and were still live at the second. The deletion vector has a bit for every position.
A region's **digest** is the sum of its live rows' hashes, in 32 bits. Query nodes and index nodes work it out separately, which is what catches a wrong bit.

1. The [planner](../../internal/role/coordinator/planner/checkpoint.go) picks a group of regions, in order of their owners, once 24 seals have passed and their deltas weigh 16 bytes for each row of the collection.
   It notes each region's count and digest of live rows, which two owners must have reported for that view, or the only owner.
2. An index node [joins](../../internal/storage/segment/checkpoint.go) the deltas' changed keys with the regions' [entries](../../internal/storage/segment/entry.go), a key and a hash for each position.
   It reads no older row, and asks no query node.
3. The checkpoint is published only if every count and digest equals the owners'. Otherwise it is dropped, and `tidewater_coordinator_miscounts_total` rises. Whoever reads it later checks them again.
4. A delta goes once every region has passed it, and a checkpoint once all its regions have been compacted. A checkpoint keeps the date of its earliest change, so erasure keeps its deadline.

A query node that has fallen behind the oldest delta loads the region again. Where writes are too light for checkpoints to keep the deltas few, small ones are [merged](../../internal/role/coordinator/planner/merge.go).
