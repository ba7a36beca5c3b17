# Bug 484: A gateway with no calls for 90 s loses running iterators' snapshots

State: fixed

Found by: an independent test of the log and the gateways (L2).

## How it showed, and its cause

- Kind: other promise. P34, P226, P140. 2 of 2 runs; control 2 of 2.
- An iterator pages through gateway 1 for 95 s, a few rows are written and sealed, and gateway 1 is killed. The next page, at gateway 2, which was well throughout, is refused.
- Cause: a pin does not count as use in internal/cluster/shardclient/idle.go, `stopIfIdle`. The pin even stops the waking: `Collection.release` passes
  `min(limit, frontier)` to `Trim`, so `NoteSealed` sees nothing new. The mirror then skips writes, and `pin.catchUp` drops the pin.

## Fix

A replica does not go idle while it has a pin.

## Tests

`test_L2_iterator_fails_over_to_a_gateway_that_has_had_no_calls`.

## Cost

After an abandoned iterator, a collection goes idle up to five and a half minutes later.
