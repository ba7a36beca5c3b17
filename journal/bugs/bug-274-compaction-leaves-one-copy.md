# Bug 274: a compaction during a brief fault replaced two copies of a region with one

State: fixed

Found by: an independent stress test.

## How it showed

The coordinator's links to two of three query nodes dropped 0.2 s of traffic. Seconds later every node was ready and `tidewater status` was clean, but regions had one copy.
Pausing that one node then stopped bounded reads for as long as the pause lasted.

## Cause

Two definitions of a usable node met. A node keeps its regions until it has failed for 5 s, but new regions went only to nodes whose last call had succeeded.
A compaction turns an old region into new ones, so it applied the stricter rule to data that the looser one was protecting.

Looking for the same kind found three more cases.

- With zones, both copies could land in the one zone that answered.
- The first regions of a collection, and those that had lost every owner, were placed by the same rule.
- An output placed while a node was down kept its one copy, even if the node came back and the input regained two before the commit.

## Fix

Placement still prefers healthy nodes, which can load at once. If they are too few, or all in one zone, nodes that are not down make up the rest, the input's owners first.
Each draft of a view completes the owners of its new regions again, which covers whatever changed since. An owner that missed its load gets the region with its next Prepare,
and the floor keeps the older view servable until then.

Holding the compaction until every owner was healthy was the other option. It was not built: one flapping node would stop the compaction and erasure of all its regions, and it mends none of the other cases.

## Tests

`copies_test.go` in the planner has each case. The stress test passed after the fix: no region had one copy in a minute of such faults.

## Cost

If the failing node is really dead, the floor waits for it until it is declared down, as it does for its other regions.
