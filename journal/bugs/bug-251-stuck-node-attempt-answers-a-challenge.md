# Bug 251: one stuck attempt of a failed Node call can pass for the answer to another's challenge

State: partly fixed

Found by: an independent tester of the fixes of bugs 202 to 208.

## How it showed

A proxy failed all four attempts of a Node upsert, and delivered each of them 2 s later. The call had failed by then, and another client had written the row. The second attempt passed for the answer to the first's challenge, and replaced the row.
A delete erased it in the same way. This is what [bug 208](bug-208-stuck-attempt-of-a-failed-call.md) left. An insert is still stopped by a takedown, so none is undone.

## Cause

All of a Node call's attempts are the same to the byte, so nothing shows whether one was sent before a challenge or after it.

## Fix

A late Node attempt is now held for 250 ms before it is challenged. Attempts that failed at once, and so followed at the SDK's own pace, all arrive in that time and find nothing to answer. That covers the case above.

It does not cover a proxy that waits before it fails each attempt, and delivers them as far apart. A longer hold only moves that limit, since for any timing of an answer there is a proxy that delivers an old attempt just then.
Stopping every late Node attempt that conflicts would close it, but would also fail the new takedowns and updates of any Node client on a slow link. That was not built.

## Tests

`test_stuck_attempts_of_a_node_call_that_failed_at_once` must pass, and `test_stuck_attempts_of_a_node_call_that_each_timed_out` is expected to fail.

## Cost

A Node write that is over 135 ms late, and one of whose keys has changed meanwhile, takes 250 ms longer.

## Review

An independent tester found that the hold was skipped after one equally late request. It no longer is, and that case has no test of its own. The hold stops helping once each attempt takes about 45 ms to fail.
The tester also noted that Node makes a new call after a schema mismatch, which might give upserts a challenge that can be verified. That was not tried.
