# Views as differences

At [full size](../performance/full-load.md) a view has about 8,000 regions and up to 1,800 deltas. That was 3.4 MB of JSON, published up to
twice a second, and we suspected its bursts of stalling whole machines. Reading the code showed it to be worse than we had said:

- Every gateway, stream, index and meta node fetched each view whole. Each also **parsed it again at every poll**, 1.5 s apart, news or not.
- We knew that a compaction job carried a view. So did every seal and merge job, in the form of its list of regions.

Only a few regions come and go in one view, but nearly all of them gain rows, so a list of changed regions would have listed them all.
A [Diff](../../internal/storage/view/diff.go) spends one byte on a region that stays, saying how many rows it gained, and spells out the rest.
It names the number and stamp that it starts from. A whole view is its Diff from view 0, so there is one encoding.

## How a difference reaches a node

| Option | Verdict |
|---|---|
| Meta nodes hand it out, as they do query nodes' shares | A paused meta node would make a gateway's views seconds late. Not built |
| The store holds only differences, and a whole view now and then | The smallest writes. But one damaged record would lose every view after it, and only the newest has a spare. Not built |
| A second object beside each view | Written afterwards, it races its readers. Written before, it may be a loser's. It would need pruning too. Not built |
| The record begins with the step from the view before, and the whole view follows | Kept |

So publishing is still one put-if-absent, and no record depends on another. A follower reads the front of the
[record](../../internal/storage/view/record.go) by range. If it is more than 8 views behind, or anything is amiss, it reads the whole.
It looks for the block's tombstone after each range, since a coordinator that slept through a pruning can store a second record
under an old number, whose step starts from the right stamp. Records in JSON are still read, but older programs cannot read the new ones.

A job is [abridged](../../internal/cluster/protocol/abridged.go) as it leaves the coordinator: it names the newest published view, and carries
the Diff from that to its own regions, which for a seal are a draft's. The planner and the workers see whole jobs as before.

## Measured

A synthetic view of 8,000 regions, 1,800 deltas and 1,000 nodes, in which 20 regions are rewritten and all gain rows. One core of a busy machine:

    go test -run xx -bench 'Record|Adopt|Refile' -cpu 1 ./internal/storage/view ./internal/role/gateway

| For each view | Before | After |
|---|---|---|
| A follower reads | 3,415 KB | 15 KB |
| and decodes it in | 41 ms, 8.5 MB in 90,000 allocations | 0.5 ms, 1.0 MB in 125 |
| A poll that finds no news decodes for | the same 41 ms | nothing |
| A node that starts reads | 3.4 MB, 41 ms | 2.0 MB, 6 ms |
| The coordinator stores | 3.4 MB, 5.4 ms | 2.0 MB, 4.3 ms |
| A job's regions | about 3 MB, as above | about 15 KB before base64, made in 0.2 ms |
| A gateway opens the atlas and finds the owners in | 12 ms, 12.4 MB in 40,600 allocations | 7.2 to 7.8 ms, 6.6 MB in 700 |
| and files 180,000 growing rows again in | 26 ms | 9 to 11 ms |

We had expected the routing table to be a gateway's largest cost after parsing, with its 1.2M cells. But its pieces were already
kept from view to view, and assembling them takes 3.6 ms. The largest was a binary search for the region of each growing row, now a
map. Then came looking up 16,000 owners, of which a gateway now keeps those that have not changed, and a division for each number
in a new region's centres.

Those centres are now the most that a view makes a gateway fetch: 77 KB a region, or 1.5 MB for twenty. It starts the reads
2 ms apart, within 100 ms in all.

## Checked

A property test fills every field at random, by reflection, so a field that the encoding does not know of fails it.

Nine fault scenarios ran while other work held the machine's load average near 250, on 32 cores, and two failed. In
`long-pauses-at-steps` some calls waited 1.1 to 1.5 s where 1 is allowed. In `regions-reshape` too few regions merged, since each view took 3 to
20 s to load, though its jobs took under one. Neither gave a wrong answer. To tell the change from the machine, we ran both
once more with the same seed, side by side with the program from before the change. Both programs passed, with 37 and 44 merges.
We put the failures down to the machine, but have not proved it.

## What is left

- [The third 30-minute run](../performance/full-load.md#9-the-third-30-minutes-passed) had this, and passed. Much else changed with it, so we do not know that it cured any pause, or that spacing the reads helps.
- A stream node needs only a view's floor, but follows the steps like the rest. A second kind of reader would save it 15 KB and 0.5 ms.
- Half of a stored record is the regions' sketches, which only placement reads.
- A seal's reply still lists each region's new rows in JSON.
