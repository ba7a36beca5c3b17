# Bug 2207: A retry undid a takedown at a gateway that had just woken

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

A pymilvus upsert applied, its reply was lost, and its row was taken down. The gateway that keeps the client's challenges paused during the second attempt, and another sent that back. The third arrived as the keeper woke, passed for a new call, and revived the row.

## Cause

This is inferred from the calls' times. On waking, the keeper begins a test for the second attempt, and [`withdraw`](../../internal/role/gateway/challenge_backoff.go) moves its answer back by 30 ms. The third attempt may be dated before that answer. Its absence then comes to between 10 and 30 ms, as a new call's does.

## Tests

`test_retry_at_a_keeper_that_has_just_woken`, which can pass by luck.

## Fix

This was found on a build that had only the first cure of [bug 2001](bug-2001-a-home-that-woke-late-passed-a-retry.md). The second was made meanwhile: after a withdrawal every absence of the round counts as a retry's, in place of a shift by a constant.
The case failed five runs of six before it, and passed six of six with it.
