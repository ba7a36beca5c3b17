# Bug 819: Without the store and one follower, a shard refuses takedowns although etcd is up

State: fixed

Found by: an independent test of the core.

## How it showed

The store failed for every node, and one follower was killed. After 13 s the shard refused a delete, and said that a majority must be up, although one was. With all three replicas it goes on.
9c5d3a5 took a write in the same state. It stopped only if etcd was lost too (K24).
That breaks P53 and P58 as 9c5d3a5 made them.

## Cause

This is the recorded cost of [the fix of bug 131](bug-131-majority-cut-off-from-everything.md#cost), which no longer trusts a lease in etcd. Undoing that would lose acknowledged takedowns.

## Fix

The replicas no longer stop, since the command now refuses to force past them. See [Forced recovery needs proof](../log/force-needs-proof.md).

## Tests

`test_takedown_with_etcd_and_a_majority_but_no_store`.
