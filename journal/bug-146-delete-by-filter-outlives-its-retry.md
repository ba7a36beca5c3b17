# Bug 146: the first attempt at a delete by filter outlived its retry, and erased a later insert

State: fixed

## How it showed

An independent review paused a gateway while the scan of a delete by filter kept failing. A proxy gave up on that attempt without cancelling it, and pymilvus resent the delete through
the other gateway, where it succeeded. A matching row was then listed. The first gateway woke, scanned again and erased the row, in three runs of three.

## Cause

A delete by filter asked the shards whether its call had already ended only once, before its first scan. Each later scan takes a new snapshot.

## Fix

Once an attempt by an SDK that resends has run for 200 ms, it asks again after each scan that finds rows. If the same call has ended meanwhile, the attempt deletes nothing more.
It succeeds if no row matches any longer. Otherwise it is challenged, or its outcome is unknown.

Two gaps remain, and neither has been reproduced. A retry that ends within 200 ms of the first attempt's start is not noticed. And a row that was rewritten during the call is deleted
if it matches when the delete reaches its shard, so a pause just after the question can still erase that row's next version.

## Tests

`test_delete_by_filter_that_outlives_its_retry` and `TestADeleteByFilterStopsOnceItsRetryHasEnded` fail without the fix.

## Cost

A slow delete by filter takes one more round of the log for each page, which was not measured. Of two honest identical deletes that overlap, the slower
can end with "outcome unknown" if matching rows are still being written.

The test's set-up failed once after the fix of [bug 150](bug-150-store-put-back-just-before-a-view.md). A gateway now keeps a flushed row for one more view, so it could answer the scan with no query node.
The set-up now waits until it cannot. The assertion is unchanged, and the test still fails on it at the parent of 273545b, the commit of this fix.
