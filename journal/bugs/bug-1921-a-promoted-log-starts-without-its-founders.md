# Bug 1921: After a promotion, a shard may never get a leader

State: fixed

Found by: [an independent review](../reviews/review-of-three-cures-and-the-standbys-feed.md), in one of its first twenty promotions, on an overloaded machine.

## How it showed

Every call to the collection was refused with "is being opened after a promotion", until the test gave up after 25 s.
All three stream nodes were up, and the other shards had elected leaders at once. No replica of this shard ever logged a change of state.

## Cause

A promoted catalog names `unplaced` as each log's founder, until a gateway has chosen the nodes. The first node to read that choice starts its replica and calls the others.
A call starts a replica on a node that has none, from the catalog that the node has. If that was still the old one, the replica took `unplaced` for its founder, and it reads its founders only once.
So it was not the member that the others expected. With two such replicas the shard has no majority.

We inferred this from the code, since the logs do not show a replica's founders. The test below brings about the same state.

## Fix

A stream node [starts no replica](../../internal/role/stream/server.go) of a log that has no nodes yet. It starts one when it reads the placement, as the coordinator already did for its own work.

## Tests

`TestAPromotedLogWaitsForItsFounders`.

## Cost

None.
