# What a fresh pair of eyes found

The suites check the promises on friendly data. This was a search for what they leave out, by somebody who
wrote none of the code: raw gRPC against `tidewater up`, answers compared with float64 brute force, and a reading
of the gateway, the growing and sealed sides, the query node, and the planner's publishing and collection.
The machine was busy, so there are no timings. Recall figures are from 30 to 100 queries each.

## Bugs

**Near-duplicates under cosine.** The distance was the negated cosine, and float32 has no digits left near 1.
Among 20,000 copies of a row with noise of 0.001, even exact mode had a recall of 0.42, and 39 rows of 50 were
not found by their own vectors. The distance is now one less the cosine, summed in float64 below 0.001: recall 0.99
and no misses. The price is that a score near zero is rounded to about 6e-8.

**Near-duplicates under L2.** The same burst passed once, and on a second run had a recall of 0.40 and 43 misses of 50.
The first run had been searching blind. The table keeps a centre as bytes relative to its region's middle, so a
burst's eighty centres all round to nearly one code, and every query went to the same few. A route now takes in every
cell within six rounding errors of the best: 0.98, no misses.

**A looser burst.** With noise of 0.05 the codes are good enough, but inside the burst the rows are pure noise, and
easy queries had taught an effort of 8: recall 0.52. A route now takes in up to 128 cells that nearly tie with the best.
At 1.33 the same burst had a recall of 0.950, which leaves no margin.

| Squared distance, as a multiple of the best | Nearest rows missed in a burst, of 200 | Cells probed on the standard data at efforts of 25, 62, 170 |
|---|---|---|
| none | 80 | 29.8, 72.1, 176.5 |
| 1.25 | 22 | 29.8, 72.1, 176.5 |
| 1.33 | 10 at most | 29.8, 72.1, 176.5 |
| **1.4** | 10 at most | 30.2, 72.2, 176.5 |
| 1.5 | 10 at most | 33.3, 73.0, 176.5 |

**The same bursts under IP** had a recall of 0.32 by ID, and were left at first, as perhaps only ties. They were near ties: the
tenth score was at worst 0.34% short of the true tenth. But they were other rows, and a fraud check wants the right ones.
Products have no zero from which to measure a tie, so the route now takes in the cells that tie by *distance* with the
query's home. Below is the share of the true ten in the cells probed, for 20,000 copies among 30,000 rows, at efforts of 8 and 24.
On 300,000 standard rows under IP it adds 5 cells to an effort of 140, and 12 to one of 25. Other metrics are untouched.

| Noise | Before | After | Unit vectors, before | After |
|---|---|---|---|---|
| 0.001 | 0.03, 0.33 | 1.00, 1.00 | 0.10, 0.30 | 1.00, 1.00 |
| 0.05 | 0.18, 0.61 | 0.96, 0.98 | 0.21, 0.46 | 1.00, 1.00 |

**Recall in the first seconds.** On 300,000 uniform rows, recall was 0.84 just after the metric became IP. Curves were
shared between metrics, and the effort used without samples suits real data, not noise. Each metric now has its own,
and a gateway with no samples and under eight searches in flight probes eight times as many cells: 0.99. For k = 1 it
was 0.90 to 0.94 on noise, since a few dozen one-row samples often miss nothing. Small limits now keep the effort of
k = 10 until they have 256 samples: 0.96 to 0.99.

**A query with no limit was torn.** Past 16,384 rows it was read in pages, each at its own snapshot, and reported the
first. With a writer adding one low and one high key in each write, it returned 0 of the low and 169 of the high. Paging
within one view would outlive the view, so it now asks again for eight times as many until the answer is not full.

**A slow answer never came.** A gateway gave a silent node 400 ms on every attempt, and a node that is encoding
180 MB is silent. Patience now doubles with the time spent, up to about 2.4 s, and regions that must be scanned
whole after a change of metric take the slow path from the start.

**Large fields were not counted.** A search guessed 256 bytes of fields a hit, so 100 vectors against 100 rows of
60 KB built a reply of 600 MB, and more would have built more. Gateways and query nodes now add up real sizes.

**Several long replies at once still failed.** Eight vectors with 15 MB of fields each are well within the limit, but were
refused as overloaded, and a result that really was too large said the same, or "unavailable", so clients retried it. The
replies held the quick workers and the fast lane, which breaks if it is given over 32 MB. A read now says how much room
it has (4 MB on that lane), and a node refuses a longer reply before encoding it. The gateway then asks again on the bulk
lane, one such search at a time, until the call is answered or passes 512 MiB, which is now an error of its own, "too large".

**A damaged base or delta was for ever.** It was never served, but a restarted query node stayed unready, and after a
full restart the region was gone, though a good copy had been in memory all along. The node now reports the damage,
and a compaction borrows the rows from an owner that has them.

## What held

Bad vectors, limits, filters and truncated messages; 64 MB inserts; 40 collections, two of them of 16 shards, through a
kill and an emptied disk; dropping and re-creating under load; one to five nodes of a role; a lone node; an external etcd
that died and came back empty; takedowns of a neighbourhood and of everything; 768 dimensions; k = 1,000. The reading
found no use of freed memory, and no file deleted while a view needed it.

## A second reading, after the work for scale

Some 13,000 lines came in within an hour (from 33b2301). Somebody who wrote none of them read the changes to the
tests and to every path that a row takes, and then tried to break what looked weakest.

**Under IP, a row's own vector could miss it.** The router promised that a search includes the cell to which the same
vector would be written. The gateway then began to leave out nodes that hold only a search's last cells. Under IP
that cell is ranked by its product, or added at the very end, so the two rules met. No test of a cluster has
nodes enough to show it. The route now begins with that cell. Below, 100,000 rows lie in 100 regions, each on a
node of its own. Of 400 searches, only those count whose row is among its own true ten. Efforts are 8, 32 and 128.

| Rows, under IP | Searches | Cell left out, before | After |
|---|--:|---|---|
| Standard | 161 | 27, 27, 12 | 0 |
| Of unit length | 400 | 2, 3, 1 | 0 |
| Of log-normal length | 29 | 5, 7, 4 | 0 |

L2 never lost the cell. Nor did rows that were still growing, since that side searches the whole route.

**The protocol's version had not been raised,** though a dozen messages had changed. A gateway of 33b2301 joined a
newer cluster and stayed unready, and no node logged why. By reading, worse was possible: an old index node ignores
`SealJob.Earlier` and so would bring deleted rows back, and an old node's "outcome unknown" had become the code for
"too large". It is now refused by name, and a house rule fails when a message's fields change and the version does not.

**Three safeguards had no test.** Of 17 bugs planted in the new code, the packages' own tests caught 12. Two of the rest
mattered, and now fail a test: a count that stops short of a wide range, which would make a delete by filter skip rows, and
a shelf that hides the store's refusal. Three still survive: a borrowed region dated at its base, a parcel given to
a region that has had part of the delta, and strays searched in every ring. And nothing showed that the store checks
the MD5 of a file that nobody reads back. SeaweedFS does, for whole objects and for parts; a test now flips a bit on the way.

**The changed tests are as strict as they were,** and `make mutants` caught every planted bug at ceb5d0d.

- The checker's roster leaves out of a read only the keys not yet born, or gone by a delete that the read owes. The new
  clause of `precedes` is the old one on another part's own clock, and only orders more. Across parts a call is
  widened by a beat or two of 10 ms, so a read that is stale by less is caught only if its own part made the write.
- The unknown file version went from 2 to 9 because 2 became a real one. Hiding a node from the gateways is now held to promise 9.
- The benchmark's test of itself gives two rare bugs four times as long to be caught. That asks less of a short run,
  which had three or four chances, but what counts as caught is the same.

**What held.** By reading: overlapping waves and shared remnants, files served from memory, shares as differences, parcels,
the directory's slots and editions, ledger spares, the hidden leader's handover, trimming outside the lock, passing on
the fastest clock, k rows after weak owners or rings, and wide rows, whose scores all come from originals. By running:

- Eight fault scenarios on the sealed side, with a build that always borrows, overlaps its waves and reads files from
  their writers: 166 faults, 356,346 calls and no promise broken.
- 100 seeds of the planner's model in a rush, and 600 fresh seeds of the simulator.
- 9,000 filters over the extremes of integers and floats, nulls and mixed JSON, sifted and compared with plain matching.

## A third reading: revocable leases, detours and view differences

**Bugs.**

- *A leader's death while a replica was being moved stalled bounded queries until the election.* The catalog drops the
  old replica at once, but it votes until its successor has caught up, and gateways asked only the catalog's members to
  vouch. They now ask the previous members too. Found by reading, and shown by a test of the gateway's machine.
- *Under IP, one query could hold a gateway's core for a very long time.* A vector of norm 10^14 is allowed, and from there
  every cell ties with the nearest. Each tie was then looked for among all the probes, which is quadratic in the cells.
  The ties are now bounded. It is older than this work, and was found by routing extreme vectors through a large table.

**Tests that were changed.** Two stories pinned a delete's wait for a whole lease, and were rewritten for revocation.
*The replacements were not as strict.* A lease's length still matters whenever nothing is revoked, and nothing pinned it.
Each mistake below was planted in the code before and after:

| Mistake | Old stories | Their replacements | 200 seeds | With three more stories |
|---|---|---|---|---|
| A new leader waits 1 s | caught | passed | passed | caught |
| A new leader waits 4 s | caught | passed | not run | caught |
| No delete waits over 1.3 s | caught | passed | passed | caught |
| The leader counts a lease as 1.3 s | caught | passed | caught by 2 | caught |
| A gateway uses a lease that is over | caught | passed | caught by 13 | caught |

Both sets catch a delete that does not wait, a new leader that does not, a lease counted as 2.5 s, and a silent
gateway that is never struck out. The three are `takedown-unrevoked`, `takedown-unrevoked-new-leader` and `takedown-lease-ends`.

`gateway-readiness` now forbids detours, which restores the fault that it tested; its limits are the same. Detours do not
disarm the scenarios that strand a node: five bugs planted for `stranded-gateway`, `stranded-leader` and `delete-lag` were
all still caught. No other test's limit, timing, load or seed was loosened.

**What held,** by reading. Revocation across leaders, uncommitted entries, changes of roster, snapshots, old disks, late
and repeated vouchers, and paused processes. The order and locking of steered messages, the Late lane, view differences and
abridged jobs, the owners' digests, the cover and its hedges, and the planner's doubt of losses.

## Still open

- Weak owners cost a burst of near-duplicates some recall, which no effort wins back: 0.99 became 0.93 with the burst
  spread over several nodes, in the trial above. Real regions have 16 times as many cells, so a burst lies in fewer.
  A search now leaves nobody out when ties have doubled its cells. The trial has not been repeated.
- Owners are now compared at every view, but a mistake made while a region has one copy can still be [lent to the next](../cluster/thousand-nodes.md#moves-borrow).
- Under IP, a burst that wins by its length, far from the query, still waits for the tuner to sample such queries.
- A damaged file is noticed only when somebody reads it. If that is after both owners have restarted, it needs a backup.
- A call of many vectors that takes over 3 s, while views change, outlives its view and can fail as unavailable.
- If a leader dies between telling one follower of a new roster and telling the other, the two vouch for different
  electorates, and bounded queries wait for the election.
- A query from so far away that all cells tie searches every one of them, at the price of an exact search.
