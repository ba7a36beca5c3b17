# The stalls that came once a minute

**Three causes on the stream nodes are gone, and the slowest inserts fell by a third to three quarters on one machine. We cannot say that the large run's stalls are cured,** since they were never traced, and one machine shows smaller ones.

## The problem

[The large run](full-load-with-headroom.md) had stalls of 150 to 300 ms about once a minute, with no fault. Our first guess was the read replicas, which file all their growing rows again at each view.
That run's own intervals speak against it. In its stalls strong reads, inserts and deletes were slow together, and bounded reads were not, though they use the same replicas. So we traced the stream nodes, and left the filing alone.

[The rig](rig.md) ran three shards on three stream nodes at the full rate of write calls, so each replica held about 225,000 retry IDs:

    rig --scale 1 --dim 16 --gateways 2 --shards 3 --streams 3 --query 2 --index 1 --cores 4 --rate 100 25=trace:20,stream 46=end

From each trace we listed every step of a shard's loop that took over about 10 ms, with the time that it ran, waited for a processor, or was blocked, and every stop of the world.

## What the traces showed, and what each change gained

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| Each long job added a Go processor and took it away, and each change stops the world | With other programs on the cores, 96 stops in 25 s took 881 ms, up to 52 each. Fifteen fell within 0.8 s. On idle cores, 69 in 15 s took 122 ms | A node with only logs [keeps](../../internal/base/cpu/cpu.go) those processors, up to as many again as its cores | 8 stops in 15 s, for 13 ms |
| Each second a replica read and moved every retry ID | Steps of 12 and 16 ms, with samples in that move | The IDs lie in [blocks](../../internal/role/stream/shard/retries.go) that know their first expiry | `BenchmarkForgetAtFullLoad`, in turns: 3.6, 3.1 and 3.3 ms became 1.2, 1.8 and 1.4. The rest is the index of IDs |
| A snapshot encodes them all in one step, at the same view on every replica | Steps that ran for 39 and 83 ms. That trace had no samples, so we infer this from their times. The benchmark takes 9 to 11 ms, in pages that are already mapped | It is [encoded](../../internal/role/stream/shard/trim.go) 4,096 IDs a step, and a shard's replicas begin a second apart | A step does a fiftieth of the work. Not timed apart |

The first is the likeliest to matter on real machines. A stop of the world waits for every running thread, so when the host takes one core, the whole node stands still. The large run's stalls did follow its hosts' stolen time.

## End to end

These ran in this order on nine cores, of which about six were busy, with 8 dimensions and no tracing. Each has 216,000 inserts in 36 s. There was time for only two of each.

| Build | Insert p99, p99.9, max in ms | Delete | Strong p99 | Inserts over 40 ms |
|---|---|---|--:|--:|
| Before | 27, 62, 78 | 35, 68, 82 | 29 | 768 |
| All three changes | 24, 59, 106 | 33, 68, 109 | 24 | 521 |
| All three changes | 28, 48, 85 | 38, 59, 92 | 29 | 467 |
| Before | 37, 116, 150 | 47, 136, 169 | 32 | 1,888 |

An earlier pair, with only the first two changes, **was worse after them**: the insert p99 went from 27 to 33 ms and the longest from 49 to 103. That sent us back to the traces, where we found the snapshots.

## What is left

Most of the remaining slow steps lie within the collector's marking, which took 13 to 77 ms every 6 s. A loop then waits up to 30 ms to assist a worker that has lost its core.

| Not built | Why not |
|---|---|
| No extra processors for seals | Three seals at once would take every processor of a small node from its logs |
| Keeping the processors on every node | [Spare ones](../cluster/priorities.md) cost a saturated node 5 to 10% more time, and gave no better tail |
| Encoding the snapshot on the disk's goroutine | Appends wait for that goroutine |
| Retry IDs in files of their own | It needs a new format, and in the large run only 4 of 660,000 writes of the log took over 64 ms |
