# Bug 1202: a forced recovery that failed after its fence did not say so

State: fixed

Found by: an independent test of the fix for bug 878. No release had it in this form.

## How it showed

Two replicas were stopped, and their machines fell silent just after the command had recorded its decision. It failed with the same words as a refusal that changes nothing.
The nodes were started again, and the shard stayed stalled.

## Cause

The second proof must follow the fence, so it can still fail with the old log fenced. Only another forced recovery ends that.

## Fix

The error then begins by saying that the command must be run again, even if the nodes return.
A fence cannot be withdrawn, since a replica may already have obeyed it. The interval between the two proofs is two writes to the store.

## Tests

`test_replicas_that_fall_silent_between_the_two_proofs`.
