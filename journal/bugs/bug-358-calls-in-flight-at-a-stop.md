# Bug 358: a gateway that was stopped politely failed its calls in flight

State: fixed

Found by: an independent trial of the release.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it showed

In a rolling restart, pymilvus's calls failed with "this gateway no longer follows the collection", some of them writes with an unknown outcome.
The SDK does not retry that, so a load balancer did not help. The test of a rolling upgrade passed, since the Go client repeats such a call at another gateway.

## Cause

The API gave its calls a second to finish, but the same signal at once stopped the roles that those calls needed.

## Fix

The node drains its API first, and then stops everything else. It waits for 2 s at most, so a stuck call cannot keep it running.
Answering with a code that SDKs retry was the other choice. It was not built: it turns each such write into a retry that must be recognised, and does nothing for REST.

Six pymilvus threads inserted, searched and deleted through a TCP balancer while three nodes with every role were restarted in turn. The builds alternated.

| The nodes that were stopped | Failed calls in each of three runs | Rounds of five calls that succeeded |
|---|---|---|
| Before | 10, 4, 10 | 1,239, 997, 1,982 |
| After | 0, 0, 0 | 811, 1,798, 793 |

The cores were shared with other work, so the last column says nothing about speed.

## Tests

`TestAStoppingNodeAnswersItsCallsInFlight`.

## Cost

A gateway's other roles stop later, by the time that its clients take to leave.
