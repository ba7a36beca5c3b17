# Bug 2000: A gateway's own stall made a new call look like a retry

State: fixed

Found by: a run of every regression case that shares cores, while each core was taken away for up to 250 ms about once a second (S1). The previous release has the same code.

## How it showed

One pymilvus client listed a key, deleted it and listed it again. 3 to 7% of the relistings failed after 4 s, with "it took too long to come back". Changes of aliases failed likewise.

## Cause

A client's home gateway keeps the count of a challenge. Another gateway waited 250 ms for it, and its own stall used them up. It then began a second count from one.
The call had failed more often than that, so in every round it slept as long as a retry would.

## Fix

- The wait [leaves out this process's stalls](../../internal/base/wait/running.go). So do the other optional calls, which pin snapshots and poll replicas.
- A gateway [keeps a copy](../../internal/role/gateway/challenge_lodging.go) of what the home last said of a single call. If the home is silent for 750 ms, or dead, the test goes on from the copy, with the call's count, its first date and whether a part has applied.
- Any other call in the middle of a challenge waits up to 4 s for its home. Without the record it would have failed after as long.

| Option | Why not |
|---|---|
| A timeout of 2 s for every call | A paused home would hold calls that have no record, and a longer stall would still lose the count |
| Ask the home again | It may have ruled already. It would count an answer that was never sent, and a retry would pass |
| Give the copy to any attempt | The call may have ended through another gateway, and a later call's retry would inherit its count. So only an attempt that the home has counted, or that arrives before the test could have ended, may use it |
| Copy the tests of several threads too | Nothing says which of their answers were delivered |

### Other timeouts

We read every timeout of a second or less on the path of a call.

| Wait | What an own stall did | Now |
|---|---|---|
| The pings that mark a gateway as too slow to ask | Marked a healthy home for a second | They leave out the pings that this node stalled in |
| The dry run of a write that spans shards | Let one shard apply a write that another then stopped | It leaves out stalls |
| The time of a successor's logs | Could refuse a true copy | The same |
| Hedges, the key directory, the check for leases, clock votes, pending rows | A slower path, or a vote that is rightly dropped | Unchanged |
| The look for a key with quotes, and the dry run in a name's earlier holder | The check is given up after 500 ms, and 1 s | Unchanged |

## Tests

`TestARunningTimeoutLeavesOutAStall`, `TestALinkIsNotBlamedForThisNodesStall`, `TestANewCallKeepsItsCountAndDateWhenItsHomeFails`, `TestIdenticalNewCallsOutwaitAPausedHome` and `test_a_stall_in_mid_challenge_fails_no_new_call`.
`TestNoRetryPassesWhenItsHomeFails` and `TestARetryInheritsNoCountFromACallThatEndedElsewhere` guard the other side.

## Cost

A call whose home is paused in the middle of its challenge is held for 750 ms and one more round, or for up to 4 s. It used to fail.
If a proxy sends each attempt to another gateway, and the home is silent for 250 ms just as one of them first hears of the call, the count is still lost. That gateway cannot know that there is one.
Identical calls can also lose it if they start within one round trip of each other, and the home then stays silent for over 750 ms. The gateway takes them for a single call.
