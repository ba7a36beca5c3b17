# Mending a damaged region when its owners disagree

When a region's file fails its checksum, compaction rebuilds the region from a query node's memory. It took the rows of
the first owner that answered, even if the planner had seen the owners disagree, and without asking the others. The wrong
copy could so become the base file, with a deleted row in it or a live one missing. We found this by reading. The tests
had damage and disagreement each by itself, and never both.

[Compaction](../../internal/role/indexer/input.go) now asks every owner, and all that answer must give the same rows. One answer is
still enough, because after a restart the other owner cannot load the damaged file, and the planner compared the two at every
view until then. If the owners differ, or ever have, the job fails, and the `RowsMiscounted` alert has already fired.

I considered keeping only the rows on which the owners agree. That would let the region be compacted again, but would lose
acknowledged rows without anybody having decided so. With the job refused, both copies stay for the operator to look at.

## What is still open

A delta that a region's only copy applies wrongly is not noticed at once, and a new owner that borrows from that copy agrees with it.
While the deltas weigh less than 32 times the region, compaction reads the files, so the mistake reaches no file. Above that it believes the two owners.

- *Compact from the files whenever a region has had one copy* closes this. But a rolling restart does that to every region, and each would then
  read every key changed since its base, which is the cost that [borrowing](../cluster/thousand-nodes.md#moves-borrow) exists to avoid. I could not measure that at a size where it matters, and left it out.
- *Have the borrower check only the deltas that the lender applied alone* would be cheap, since they span seconds or minutes. It needs views to say
  since when a region has had one copy. It is not built.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Damage, and the wrong store

- Any node that finds a data file damaged or missing tells the planner, which [replaces](../../internal/role/coordinator/planner/damage.go) it from the query nodes' rows.
- A file counts as damaged too if its reads fail, or [hang](../../internal/storage/blob/hung.go) for about 5 s, while the store answers others.
- A node that has borrowed a region, or restored it from an image, then [reads its files](../../internal/role/query/verify.go) in the background. Nothing else looks for damage in files that nobody needs.
- A node's folder and the store [belong to one cluster](../../internal/node/ownership.go), and a node refuses a pair that does not match.
- A running node [checks the store's ID](../../internal/storage/blob/bound.go) before it believes that an object is saved or missing. Data files are [spared that](../../internal/storage/blob/fewer_checks.go), since their view's publication looks for them.
- A reader of numbered records, such as views, [looks beyond](../../internal/storage/blob/missing.go) a missing one.
