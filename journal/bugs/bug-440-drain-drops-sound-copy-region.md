# Bug 440: A drain drops a sound copy of a region for one that cannot serve

State: open

Found by: an independent test of sealed files (S2).

## How it showed, and its likely cause

- Kind: other promise (and a hang of 60 s). Promises: P92 ("a drain never lowers copies"), P69 (mending), P13 (flush).
- What happens: both owners of a region are drained (4 query nodes), and the region's delta has one flipped bit. Each successor loads the base, fails on the delta, and still answers the Preload with success.
  The first move is published, so a sound copy is thrown away for one that serves nothing. The second goes into a draft whose owners both lack the region. That draft is neither published nor withdrawn for `loadTimeout` (60 s).
  There is one draft at a time, so no seal and no mending can commit meanwhile. For 65 s the only copy of the rows is in the memory of a node that is being retired. Draining only one owner lowered the copies for 3 s.
  In the first run the wait also put a successor on probation, the region went BACK to drained query-1, and `drain` then printed "query-1 holds nothing, and can be stopped" while it served it (seen once, not in the test).
- Trigger: a drain, and a delta that the successor cannot apply. By the code any failure of the catch-up would do (store errors, a full disk), and any move; only damage and drains were run.
- Repeats: 3 of 3. Control (no damage) passes 2 of 2.
- Cause: internal/role/query/follower.go `holds` asks only whether `f.regions[file] != nil`. load.go `catchUp` and step.go (`advance` of `p.coming`) ignore errors, and do not note the damage either.
- Fix: for a moving region, `holds` should require that it has reached the published frontier. Pass those two errors to `countFailure`. Withdraw a draft at once if only its moves leave a region uncovered.
- Test: test_S2_a_drain_keeps_two_copies_until_the_successor_serves

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_S2_a_drain_keeps_two_copies_until_the_successor_serves`, expected to fail.
