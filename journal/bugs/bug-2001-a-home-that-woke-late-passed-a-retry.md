# Bug 2001: A home gateway that woke late could pass a retry

State: fixed

Found by: reading, during the fix of [bug 2000](bug-2000-a-gateways-stall-lost-a-challenges-count.md), and then a test on a simulated clock. It was not seen on a cluster.

## How it showed

A retry's attempts went to two gateways in turn, while its client's home was paused. In the simulation it passed as new if the pause ended within a window of about 20 ms.

## Cause

The first gateway gave up on the home, and sent the attempt back by itself. The home read the request when it woke, and timed the client's sleep from then.
The sleep had already begun, so a retry's 30 ms looked like a new call's 10.

## Fix

A gateway that gives up [withdraws](../../internal/role/gateway/challenge_home.go) its request. The home keeps the count, and lets no call pass in that round. The message follows the request, and a call is held for 120 ms before it passes.

We first moved the round's start back by one sleep instead. The race detector's order of goroutines showed that the home may be later than that.

## Tests

`TestAHomeThatWakesLateShortensNoSleep` failed before.

## Cost

One more round for such a call. The challenge has a new operation, which a home of cluster version 36 ignores.
