# Bug 213: an iterator fails after its gateway has been paused or cut off for a few seconds

State: fixed

Found by: an independent tester who checked recorded histories against the promises.

## How it showed

A pymilvus iterator read its first page through a gateway, which was then paused for 6 s while inserts went on through another. The next page failed with "the iterator's snapshot is no longer available".
No node had restarted and no listed limit had been reached, so this breaks P34 and P57 of [the promises](../../test/promises/promises.md). It was first seen after 6 s of dropped packets. No page was wrong.

The check in `test/promises` excuses every such error, so it does not report this bug.

## Cause

This is from reading the code. Every page must leave out the rows that have been deleted since the snapshot, so a gateway [copies each later delete](../../internal/cluster/serving/pins.go) from its mirrors of the logs
into the pinned snapshot. The logs are trimmed after each seal, without waiting for a gateway that has stopped following them. That gateway's mirrors then skip the trimmed writes.
It cannot tell whether they held deletes, so it gives up the snapshot.

## Fix

A gateway that lacks an iterator's snapshot [forwards the page](../../internal/cluster/serving/iterator.go) to the other read replicas in turn, with the call that stateless gateways use.
The replica that answers checks its own leases, so the page honours every acknowledged delete. This also serves an iterator whose gateway has restarted.

Keeping the snapshot without the missed deletes would show rows that were taken down, and holding back the logs would let an iterator stop their trimming.
So an iterator still fails if every replica has lost its snapshot, as when a cluster's only gateway is paused.

## Tests

`test_iterator_after_a_pause_of_its_gateway`.

## Cost

Each such page takes two round trips more.
