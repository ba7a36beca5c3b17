# An independent review of checkpoints, images, direct writes and idle collections

## What broke

| Bug | How it was found |
|---|---|
| [325](../bugs/bug-325-long-reads-leak-their-slots.md): leaked slots for long reads | By accident. The first refusal was blamed on a compiler that shared the cores. The second led to a dump of goroutines |
| [323](../bugs/bug-323-quiet-shard-ignores-a-lost-disk.md): a wiped replica of a quiet shard was never mended | Each operator's action was tried on a cluster that had quiesced |
| [321](../bugs/bug-321-quiet-log-keeps-a-deleted-row.md): a quiet log kept a deleted row | By reading. The first test passed, since earlier trims usually end the row's file soon. It took a replica that had copied its log |
| [326](../bugs/bug-326-quiet-replica-outlives-its-place.md): a replaced quiet replica stayed | By asking what else relies on a timer, as 323 did |

The simulator missed 323 and 326 because its idle stories run a load while they wait for the cluster to heal.

`s3-paused` [failed](../testing/fault-suite-on-s3.md) on an overloaded machine, and needs a run on cores of its own.

## What held

- **Direct writes.** The new scenario `log-power-cuts` cuts the power of every stream node on ext4, with nothing sealed. It passes, and a build without `O_DSYNC` loses takedowns in it.
  Its first run failed with I/O errors from every file, the node's identity too, although the image was sound. The dead file system had been mounted again,
  probably because another test's mount namespace held it. A cut now mounts a copy of the image, and the same seed passes.
- **Checkpoints and images,** with one query node that kept no vectors. In four rounds of churn, a backup, a restore and a warm restart, every row was as the model said.
  A deleted row that had reached a checkpoint and an image left every file.
- **Other data.** A collection that ef1d3e8 wrote, and two with float16 and int8 vectors, took upserts, deletes, an added field and edits until each had a checkpoint. Every value was right, after a warm restart too.
- **The first call after quiescing,** with read replicas in the gateways and on stream nodes: relisting a key, a backup, a restore, a drain and a compaction.
  With the leader paused, a delete took 0.4 to 0.7 s. With it killed, a strong count took 0.5 to 1 s.
- **By reading only:** the table of recent writes, the Bloom filters of last writes, the reused buffers, the join of a checkpoint, and the dates by which checkpoints keep erasure's deadline.

A bounded query that wakes a shard whose leader has just been cut off waits for the election, 0.14 to 0.31 s in the simulator. That is within the second that the guarantees allow,
but over the simulator's own limit for a shard in use.

## Not tried

- Ban filters and iterators across a checkpoint, on a real cluster.
- A full or foreign disk under images, and a full disk under direct writes, beyond the existing tests.
- A file system that accepts `O_DIRECT` and needs blocks of over 4 KiB. Every write of the log would fail there.
- Idleness of hours, and the horizon across it.
