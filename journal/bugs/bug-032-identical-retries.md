# Bug 32: two threads' identical retries passed each other's test

State: fixed

Found by: the independent review of 624ed7e.

The histories that no server can tell apart are [bug 127](bug-127-twins-that-never-applied.md).

## How it showed

Two threads resent the same upsert 10 to 30 ms apart. The second looked like the first returning promptly from its challenge, and undid a takedown.

The first fix held such an attempt for 110 ms, if the log had seen the call apply twice. Its test later failed on busy cores. With five busy processes on
the cluster's two cores, a traced variant of that test brought back 10 rows of 66.

## Cause

No header names a thread, and the gateway gave each attempt the record of some one challenged call. In seven of the ten traces both threads returned in good time,
and both passed after the hold: one had taken the other's record, and the other then seemed to be early for its second round. Three had no hold.
Their first attempts probably had not both applied, and only then was there one.

## Fix

A client's identical calls are now [tested together](../../internal/role/gateway/challenge_backoff.go), and attempts are counted instead of matched.

- The attempts of a round are sent back at once. Each is owed a return, and whatever arrives is held until all have returned.
- An absence shows at most how often its call has failed. A retry has failed once more than it was sent back. If the absences add up to less than that, one of the calls is new, and all may apply.
- An early arrival might be another thread's retry, and the call that is owed would then come as one too many. So **every** call that passes is held for that one, whatever the log knows.

The hold is 120 ms in the first round, and longer in later ones. If the log has seen the insert apply twice before the takedown, it is 4 s, or half the call's timeout.
That outlasts pymilvus's longest sleep. The same variant then brought back 0 rows of 60.

Some wait is unavoidable: bug 127 shows that only the first thread's return tells the histories apart.

## Tests

`test_identical_upserts_resent_by_two_threads`, `test_identical_upserts_that_two_threads_lost`, and the case `is slow` of `test_retry_that_arrives_when_a_challenged_twin_is_due`.
`test_identical_deletes_resent_by_two_threads` and `TestARetryDoesNotPassForATwinThatIsAsleep` cover deletes and rate-limited calls.
`TestIdenticalRetriesDoNotPassForEachOther`, `TestATwinThatPassesForAnotherIsFoundOut` and `TestManyIdenticalRetriesDoNotPass` play threads with many gaps and delays.

## Cost

A challenged pymilvus write takes about 130 ms, where it took about 20. That is a relisting, an update back to an earlier value, or a second takedown of a relisted row.
One thread can therefore make about eight of those a second. A write with no conflict is not held, nor is one with a retry ID.

An insert that was made twice, taken down and then made again takes 4 s. A call that needs more than one round, even a takedown, is held for up to four times as long as it has been tested, and at most 4 s. The messages between gateways changed.

## Review

[The review of the guard](../reviews/review-of-the-retry-guard.md) covered the first fix. [A second review](../reviews/review-of-identical-calls.md) found that this one left out deletes and rate-limited calls, and mended that.
