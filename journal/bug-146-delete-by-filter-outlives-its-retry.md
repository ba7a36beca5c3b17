# Bug 146: the first attempt at a delete by filter outlived its retry, and erased a later insert

State: partly fixed, and the rest is bug 195

## How it showed

An independent review paused a gateway while the scan of a delete by filter kept failing. A proxy gave up on that attempt without cancelling it, and pymilvus resent the delete through
the other gateway, where it succeeded. A matching row was then listed. The first gateway woke, scanned again and erased the row, in three runs of three.

## Cause

A delete by filter asked the shards whether its call had already ended only once, before its first scan. Each later scan takes a new snapshot.

## Fix

An attempt by an SDK that resends asks again after each scan that finds rows. If the same call has ended meanwhile, the attempt deletes nothing more.
It succeeds if no row matches any longer. Otherwise it is challenged, or its outcome is unknown.

The first fix left two gaps, which were later reproduced in Go tests.

- **A pause just after the question could erase a row's next version.** A row that was rewritten during the call is deleted if it matches when the delete reaches its shard.
  That delete now carries the call's fingerprint. If the call has ended, the shard skips the rewritten rows, and the next scan's question stops the attempt.
- **A retry that ended within 200 ms of the first attempt's start was not noticed.** The question now covers all the time since the attempt was sent. An honest call that it stops is challenged, and then goes on.
  The 200 ms remain for an attempt that has been challenged or has deleted rows, which is [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md).

## Tests

`test_delete_by_filter_that_outlives_its_retry` and `TestADeleteByFilterStopsOnceItsRetryHasEnded` fail without the fix.
`TestADeleteByFilterSparesARowListedAfterItsRetry` and `TestARecheckSparesNewRowsOnceItsCallHasEnded` show the two gaps. `TestANewDeleteByFilterSucceedsBesideIdenticalOnes` holds an honest call to success.

## Cost

A delete by filter takes one more round of the log for each page. Of two honest identical deletes that overlap, the slower is challenged if matching rows are still being written,
which a pymilvus call with `_async=True` cannot answer ([bug 155](bug-155-relisting-that-cannot-be-challenged.md)). If it runs for over 200 ms, it can end with "outcome unknown".

Closing the gaps raised the mean time of a Go client's delete by filter from 19 to 25 ms, in one run on three cores beside a constant stream of matching rows. With four goroutines repeating the identical delete it rose from 35 to 82 ms.
None of those 400 calls failed, nor any of 320 by pymilvus. No message or format changed.

The test's set-up failed once after the fix of [bug 150](bug-150-store-put-back-just-before-a-view.md). A gateway now keeps a flushed row for one more view, so it could answer the scan with no query node.
The set-up now waits until it cannot. The assertion is unchanged, and the test still fails on it at the parent of 273545b, the commit of this fix.
