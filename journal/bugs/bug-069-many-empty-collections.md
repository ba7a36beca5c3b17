# Bug 69: on two cores, about 30 empty collections of 64 shards blocked deletes and drops

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

After 25 to 30 such collections, deletes in any collection failed, and so did the drops that would have ended it. It broke P72 of [the promises](../../test/promises/promises.md).

## Cause

An idle shard still has heartbeats, ticks and leases, which take [about 0.3% of a core for each replica](../cluster/shared-machines.md). Only each collection's shards were limited, and not their sum.

## Fix

A new collection is [refused](../../internal/role/gateway/catalog.go) if a stream node that is chosen for it would hold over 128 replicas for each of its cores,
or if a live gateway would follow over 512 shards for each of its own. The check is part of the catalog's update, so concurrent calls cannot pass it together.
The error names the node and the limit. Idle shards cost what they did: quiescing them would raise the limits, but not remove the need for them.

## Tests

`test_empty_collections_block_no_delete` and `TestACollectionIsRefusedIfSomeNodeWouldHaveTooManyShards`.

## Cost

A cluster on two cores holds 256 shards, and three stream nodes of four cores hold 512. A restore counts as a new collection. Existing collections are not
checked, so a cluster that an earlier build let grow past the limit, or that is restarted on fewer cores, is as slow as before until some are dropped.

## Review

See [the independent review](../reviews/review-of-bounds.md).
A [later review](../reviews/review-of-the-round.md) reached the limit with eight concurrent callers and two gateways, and restarted every stream node. A delete worked after 1.1 s, and a collection could be dropped and restored.
