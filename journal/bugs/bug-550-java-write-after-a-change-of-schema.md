# Bug 550: Java's first write after a change of schema fails if it relists a key or repeats an earlier write

State: fixed

Found by: an independent test of the clients.

## How it showed

After a field was added, a new Java call that listed a deleted key again, put a price back, or repeated an insert with auto IDs ended as `outcome unknown` and wrote nothing. There was no fault. The fix of bug 408 caused it.

## Cause

The call passes a challenge in `askToRestart`, and is then told of the mismatch. Its restart is challenged again, probably within the same retry loop, whose longer sleep makes it look like a retry.

## Fix

The gateway remembers for 2 s that the call has passed, and its client's next write of the same keys under the new schema is not challenged. No test covers the insert with auto IDs.

## Cost

A restart that a balancer sends to another gateway can still end as unknown, once for each change of schema.

## Tests

`test_java_repeats_a_write_after_a_field_is_added`.
