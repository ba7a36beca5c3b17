# Bug 47: most collections never saw another view on a store with ordinary latency

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With 30 ms for each request to the store, the logs of all but about 15 busy collections were never trimmed, and a new collection
took no inserts. A restarted gateway never opened the last of 50 idle ones. `tidewater status` exited with 0.

## Cause

Each node read the catalog and every collection's views in a fixed order, under one deadline of 5 s. Those at the end of the
list always met an expired deadline. A gateway likewise opened views one collection after another.

## Fix

- The catalog and each collection have a [follower](../../internal/cluster/follow.go) of their own, and each request has its own deadline.
  Announced views, polls and retries wait in separate queues, so idle or broken collections do not delay an announced view.
- An announced view is read by its number. On a slow store, a search for the newest could chase the publisher for ever.
- A meta node no longer keeps all news from the query nodes because it cannot read one collection.
- A gateway opens up to 64 collections' views at once.
- A read that has failed or waited for 10 s shows as `store_unreachable` or `view_unreadable`, with its error. The coordinator
  reports `sealing_stalled` after 20 s, with the step and the last error, and the alert SealingStalled follows. A stalled seal does not
  make a node unready, since its gateway can still answer.

## Tests

`TestEveryOneOfManyCollectionsIsFollowedOnAStoreWithLatency` (1,000 collections), `TestALongLedgerIsReadThoughEachRequestIsSlow`,
`TestOneCollectionsTroubleIsReportedAndDelaysNoOther` and `TestLongWaitsAreReportedWithTheirCauses`. On real processes:
`test_twenty_busy_collections_on_a_store_with_ordinary_latency` and `test_restarted_gateway_opens_every_collection`.

## Cost

One goroutine for each collection on each node, and up to 128 reads of views at once. A node now really polls every collection, which
is two requests for each every 1.5 s, up to about 1,000 requests a second at 30 ms. Speed was not measured.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
