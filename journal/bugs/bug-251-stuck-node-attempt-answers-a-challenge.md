# Bug 251: one stuck attempt of a failed Node call can pass for the answer to another's challenge

State: fixed

Found by: an independent tester of the fixes of bugs 202 to 208.

## How it showed

A proxy failed all four attempts of a Node upsert, and delivered each of them 2 s later. The call had failed by then, and another client had written the row. The second attempt passed for the answer to the first's challenge, and replaced the row.
A delete erased it in the same way. This is what [bug 208](bug-208-stuck-attempt-of-a-failed-call.md) left. An insert is still stopped by a takedown, so none is undone.

## Cause

All of a Node call's attempts are the same to the byte, so nothing shows whether one was sent before a challenge or after it.

## Fix

A Node attempt that conflicts, and is over 135 ms late by its client's measured clock, is now stopped with an unknown outcome. It is not challenged, since nothing could verify the answer.

The first fix held such an attempt for 250 ms before the challenge, so that attempts which followed at the SDK's own pace found nothing to answer. That stopped helping once each attempt took about 45 ms to fail.
A longer hold only moves that limit: for any timing of an answer there is a proxy that delivers an old attempt just then. The hold is gone.
A schema mismatch would make Node send a verifiably new call, but only for inserts and upserts, and such calls are what caused [bug 259](bug-259-node-restart-at-another-gateway.md).

## Tests

`test_stuck_attempts_of_a_node_call_that_each_timed_out`, `test_stuck_attempts_of_a_node_call_that_failed_at_once` and `TestALateNodeAttemptThatConflictsNeverApplies`.

## Cost

On a link that has become slower by 135 ms, or after the client's clock is set back by as much, a new Node call fails if one of its keys changed within that time, and every delete by filter that matches a row fails.
Connecting again measures the clock anew. A link or a clock that was slow from the start costs nothing.
