# Bug 194: a collection whose log replicas panic at every start cannot be dropped

State: open

Found by: the independent [review of the fixes to takedowns](../reviews/review-of-takedown-fixes.md).

## How it showed

[A review](../reviews/review-of-takedown-fixes.md) saw this by reading. A failpoint made all three replicas of a shard panic whenever they started. A drop then failed, as P50 of [the promises](../../docs/promises.md) says it must.
But the documented remedy failed too: `force-recover --accept-data-loss` ended with "0 of 1 shards are working", and the collection was still there after a drop. So its name stays taken, and its rows stay in the store.

It takes a second bug to cause such a panic, and none is known.

## Cause

A drop is a takedown of every row, so it is [committed in each shard's log](../../internal/cluster/fence.go) before the collection leaves the catalog. That is how it binds gateways and replicas that cannot read the catalog,
and how the last deletes reach the record that restores consult. A forced recovery starts the same replica code, which panics again.

## Fix

None was attempted. A drop that skipped the logs could be acknowledged while a replica that was merely cut off still took writes and granted leases, and a later restore could bring back rows that were taken down.
It would have to be a separate command with the operator's consent, like `force-recover`, and there was no time to build and test one. Until then, run a build without the panic, and drop the collection again.

A second design was worked out, and not built either. Every member would attest that its replica has been stopped for longer than a lease, and promise not to start it again. One would then store the last deletes from its log's files.
That must be the member with the best log, since the record of last writes may keep only the first such file. It would fail if decoding the log is what panics.

## Tests

`test_drop_of_a_collection_whose_replicas_always_panic`, which is expected to fail.

## Cost

None.
