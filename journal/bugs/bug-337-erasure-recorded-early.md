# Bug 337: the audit log could date an erasure before it had happened

State: fixed

Found by: an [independent review](../reviews/review-of-fixes-and-the-audit-log.md), by reading. It was not reproduced on a cluster, and no release had it.

## Cause

A row counted as erased once garbage had been collected up to a view that names no file with it. But a view spares every file that was born since its oldest running job began.
So after a slow checkpoint, a replaced file with the row could outlast that record until a later collection.

## Fix

The record waits for a collection that reaches every file born before that view. Under churn, erasures are therefore dated one round later.

## Tests

`TestNothingIsCalledErasedWhileAnOldJobKeepsReplacedFiles`, in internal/role/coordinator.
