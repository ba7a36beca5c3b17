# Bug 92: a delete that matched nothing kept deleted bytes in the logs

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A row was deleted by a filter and sealed. The same delete was sent again, matched nothing, and the collection then lay idle.
The row's bytes were still in the log files minutes later.

## Cause

Such a delete is logged as a write with no keys. A log is trimmed only up to its first unsealed write. But the backlog
counted rows and keys, so the planner saw nothing to seal, and the trims that remove old files stopped.

## Fix

Every write counts as at least one change (`shard/backlog.go`), so it is sealed like any other. That also covers a conditional write whose keys were all skipped.

## Tests

`TestWriteThatChangedNothingIsBacklog`, and `test_delete_that_matches_nothing` on real processes.

## Cost

An idle collection makes one empty seal after such a write. This was not measured.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
A [later review](../reviews/review-of-the-round.md) sent such deletes to three shards while nothing could be sealed, and restarted a leader and the coordinator. The row's bytes left the logs within a minute.
