# Bug 146: the first attempt at a delete by filter outlived its retry, and erased a later insert

State: partly fixed, and the rest is bug 195

Found by: the independent [review of the retry guard](../reviews/review-of-the-retry-guard.md).

## How it showed

An independent review paused a gateway while the scan of a delete by filter kept failing. A proxy gave up on that attempt without cancelling it, and pymilvus resent the delete through
the other gateway, where it succeeded. A matching row was then listed. The first gateway woke, scanned again and erased the row, in three runs of three.

## Cause

A delete by filter asked the shards whether its call had already ended only once, before its first scan. Each later scan takes a new snapshot.

## Fix

Once an attempt by an SDK that resends has run for 200 ms, it asks again after each scan that finds rows. If the same call has ended meanwhile, the attempt deletes nothing more.
It succeeds if no row matches any longer. Otherwise it is challenged, or its outcome is unknown.

The first fix left two gaps, which were later reproduced in Go tests.

- **A pause just after the question could erase a row's next version.** A row that was rewritten during the call is deleted if it matches when the delete reaches its shard.
  That delete now carries the call's fingerprint. If the call has ended, the shard skips the rewritten rows, and the next scan's question stops the attempt.
- **A retry that ends within 200 ms of the first attempt's start is not noticed.** That is [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md). Two attempts to close it made honest takedowns fail, and a third closed most of it.

## Tests

`test_delete_by_filter_that_outlives_its_retry` and `TestADeleteByFilterStopsOnceItsRetryHasEnded` fail without the fix.
`TestADeleteByFilterSparesARowListedAfterItsRetry` and `TestARecheckSparesNewRowsOnceItsCallHasEnded` show the two gaps. `TestANewDeleteByFilterSucceedsBesideIdenticalOnes` holds an honest call to success.

## Cost

A slow delete by filter takes one more round of the log for each page, which was not measured. Of two honest identical deletes that overlap, one that runs for over 200 ms
is challenged or ends with "outcome unknown" if matching rows are still being written. No message or format changed.

The test's set-up failed once after the fix of [bug 150](bug-150-store-put-back-just-before-a-view.md). A gateway now keeps a flushed row for one more view, so it could answer the scan with no query node.
The set-up now waits until it cannot. The assertion is unchanged, and the test still fails on it at the parent of 273545b, the commit of this fix.

## Review

An independent review compared 7dc64bb with 2bde2fa on real processes. It used pymilvus (synchronous, `_async=True` and `AsyncMilvusClient`), Node, Go and REST, with overlapping identical deletes beside constant matching upserts.
It also killed a shard's leader under Go clients. No delete that succeeded spared a row that matched when it was sent. It found two faults, and both are mended.

- Noticing a retry in the first 200 ms failed honest takedowns. That part was undone, and [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md#fix) has the figures.
- The shard's check counted from the sending of a delete, even within the call's first 200 ms. Identical calls then made it skip rewritten rows until that time had run out.
  It now counts from the end of the 200 ms (`TestARecheckIsGuardedOnlyFromTheEndOfItsRace`).

With 16 or 32 Go callers repeating one delete on two cores, some calls run for over 200 ms and end with "outcome unknown". In one run, 16 of 5,309 did, against 6 of 5,445 at 2bde2fa.
