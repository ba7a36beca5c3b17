# Bug 30: a retry got through when the log's clocks were set back or corrected

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With the stream nodes' clocks a minute slow, a Node upsert that was resent through another gateway undid a takedown. So did a pymilvus
retry after a restart that put slow clocks right, and a resent delete then erased a new row.

## Cause

Both dated the call too late in the log's time. A send time by the client's clock was compared with the timestamps of a slow log. And a gateway counts
a call's age back from the leader's clock, but knew only of those leaps of that clock which it had seen itself.

## Fix

- The gateway also turns an insert's send time into an age, and counts that back from the leader's clock. The earlier of the two times is used.
- Every replica lists the log's gaps: stretches of over a second with no entry (`shard/gaps.go`). A gap may be an outage or a leap. A guard says since
  when its gateway has watched the log's clock, and the leader counts no time for the gaps before that. The list has 32 gaps, and the oldest are joined.
- An ID that expires by the log's time, as Node's do, lives longer by the length of each gap.

A step of under a second is allowed for only by a gateway that saw it. If the log's clock and the gateway's are both slow, a send time
that the gateway has not measured is still dated too late.

## Tests

`TestALeapAcrossARestartDoesNotHideADelete`, `TestALeapAcrossARestartDoesNotExpireAnID`, `TestGapsAreBoundedAndOutliveASnapshot`,
`TestASendTimeIsCountedBackFromASlowLog`, `test_node_retry_while_log_clocks_are_set_back` and `test_retry_across_a_restart_that_corrects_the_clocks`.

## Cost

After a real outage, a gateway that has started since holds the last deletes before it against any call that may be older than its end. A gateway whose
clock is up to 65 s fast takes an insert from an unmeasured client for that much older. Both can fail an insert of a key that was just deleted, and neither a takedown.
A guard has one more timestamp, and a Raft snapshot has the gaps. Speed was not measured.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
