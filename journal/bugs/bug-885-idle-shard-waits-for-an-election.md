# Bug 885: a bounded query to an idle shard can wait for an election

State: open

Found by: an independent reading of the project's records (K37).

## How it showed

An idle shard's leader was killed, and the next bounded query was answered only after an election. Promise 9 states this exception.

## Cause

A gateway gives up its leases on an [idle collection](../../docs/design/idle-collections.md), and only a leader can tell it that it has missed no takedown.

## Fix

None was built. Keeping the leases would undo quiescing, and answering without one could show a row that was taken down.

## Tests

`test_bounded_query_to_an_idle_shard_whose_leader_has_died`, which is expected to fail.

## Cost

None.
