# Bug 31: an expired retry ID applied again after a start with a slow clock

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A replica started while its clock was ten minutes slow, and was elected once it had been put right. A late attempt with an expired ID then applied a second
time, and undid a takedown. The simulator found it too: `TestZones` with seed 73000451, and `TestStagedInserts` with 75002165.

## Cause

A replica trusted its first reading, which was of its own clock alone, and doubted the right time for a minute. The low-water mark of forgotten IDs is set
aside when it is beyond every valid expiry, or clocks that had been ahead would block new IDs until they caught up. The mark was judged by the doubtful slow time, and
the attempt's expiry by the right one.

## Fix

- A time on which no majority has agreed yields at once to the first on which one does.
- The mark and the expiry are judged by the same time.
- The mark is still set aside if most clocks go back by over five minutes. So a client's ID is also kept in the shard's table of calls, which goes by the log's
  time. An ID whose expiry the log has passed is looked up there.

An ID can therefore apply twice only if most of the replicas' clocks have gone back by over five minutes, and that table has forgotten it too. A bounded memory cannot tell
it from a new ID then, and refusing both would refuse takedowns for as long as the clocks went back. The durable record [now covers that](bug-493-held-rest-insert-undo-takedown.md#the-part-that-is-fixed).

## Tests

`TestAReplicaThatStartsWithAWrongClockFollowsTheMajorityAtOnce`, `TestAForgottenRetryIDStaysExpiredWhileAStepForwardIsInDoubt`,
`TestAForgottenIDDoesNotApplyAgainWhenTheClocksGoBack`, `test_expired_retry_id_after_a_start_with_a_slow_clock`, and the two seeds.

## Cost

A write with a retry ID takes a place in the table of calls, as other writes do. Speed was not measured. No format changed.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
The set-up of the real-process test could fail by chance, and [no longer depends on a race](../reviews/review-of-the-challenge.md#checks).
