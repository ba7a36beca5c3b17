# Bug 277: etcd kept a key for every dropped collection, until no node could start

State: fixed

Found by: an independent review.

## How it showed

Each sealed and dropped collection left a key. With 70,000 of them put in by hand, a new node never became ready, and reported nothing.

## Cause

Nothing deleted a collection's notice of views, and a node read all of etcd in one reply, which gRPC limits to 4 MiB.

## Fix

The coordinator deletes those notices when it sweeps the store, and every node forgets them. A node reads etcd in pages of one revision, and renews its lease between them.
Raising the limit instead would have met the session's one-second timeout next.

## Tests

`TestManyNoticesAreReadAndRetired` and `test_etcd_forgets_a_dropped_collection`.

## Cost

None.
