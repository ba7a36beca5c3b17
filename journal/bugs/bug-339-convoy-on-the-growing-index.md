# Bug 339: on a starved gateway, searches formed a convoy at the growing rows' index

State: open

Found by: the fault suite, in `storm-everywhere` with seed 21, under the race detector on three shared cores.

## How it showed

The cluster gave no service for 80 s after the second storm had been healed. Searches stayed in a gateway for as long, though their callers had left. No answer was checked, since the run then timed out.

## Cause

Readers bring the index of cells, and the history of keys, up to date. Each that found one behind took its write lock, even if an earlier holder had since done what it needed.
One gateway had over 800 searches queued for the first lock, and another 90 for the second. Each waited for a processor in turn, and then indexed whatever had arrived meanwhile.
The pattern was old, but [one index for all shards](../performance/growing-search.md) had put every search on one lock.

## Fix

Such readers [wait together](../../internal/storage/growing/shared.go) for one update, and then look again.

**That ended the convoy, but the scenario still fails**, in both of two runs with the same seed. Hundreds of searches now wait for one goroutine, which finds new cells for rows with stale tags, a shard at a time, under the write lock.
The stacks showed two more faults. A search filed every row that had arrived, even after its caller had left. And the next view waited for the same lock, though it would have ended the need for that work.

Rows are now [filed in steps](../../internal/storage/growing/cells.go) of about 128 for each shard, and retagged outside the lock. A search stops at its own snapshot, or when its caller leaves.
The longest stay of a read in a gateway fell from 133 s in one run to 15 s and 17 s in two. **The scenario still fails under the race detector.**

We guessed that the shared index had caused the failure. But 9c5d3a5d, which has an index for each shard and no batches, fails too, with 180 searches waiting for the same work.
That does not show that the two builds need equally many cores to pass. Each run below had seed 21, on cores and a disk that other tests shared. None gave a wrong answer.

| Build | Race detector | Cores | Result |
|---|---|---|---|
| 9c5d3a5d | Yes | 3 | **Failed**: no service after the first storm |
| Filing in steps | Yes | 3 | **Failed**: no service after the first storm. The cluster got 1.3 cores in one sample, and syncs took up to 1 s. In the two gateways that gave stacks, 11 searches waited for filing, and about 145 for a snapshot |
| Filing in steps | No | 8 | Passed, as did `handoff-races` |
| Filing in steps | Yes | 8 | **Failed**: it recovered 26 s after the first storm, but not after the second. 554 searches waited for filing |
| [No lock on the index](../performance/replica-at-full-size.md) | No | 4 | Passed |
| No lock on the index | Yes | 4 | **Failed**: it recovered 58 s after the first storm, but not after the second. The detector took over half of the gateways' time, and 120 searches waited for filing in one |

## What is left

Retagging a backlog is still more than a starved gateway can do. In the last run, two gateways were retagging for the next view while their searches waited for filing in the old one.
`fileAhead` does that at a lowered priority, so the searches may be starving the view that would relieve them. That is a guess from the stacks. Try the usual priority there while searches wait,
or let a search scan the rows that are not filed yet. We did not retag a search's shards at once, since that saves no processor time. Compare the builds alternately, on idle cores.

It failed again at b55ac2d6, after the fixes for bugs 347 and 353, with the race detector on five shared cores. In one dump of each gateway, searches were no longer queued for filing.
Each gateway had 0.4 of a core, and was refusing about a third of its searches. The rest took about 3 s, and the gateway that failed the audit did not hear its leaders in time. Seals were 22 s behind, beside 30 compactions.
The limiter always admits 64 reads for each core, which at that speed is seconds of work. A floor that follows the rate of answers is what we would try next.

## Tests

In internal/storage/growing: `TestSearchesThatFindRowsUnfiledShareOneFiling`, and those in [backlog_test.go](../../internal/storage/growing/backlog_test.go). Only the scenario shows what is still open.

## Cost

One small allocation for each step. The steps' effect on throughput has not been measured.
