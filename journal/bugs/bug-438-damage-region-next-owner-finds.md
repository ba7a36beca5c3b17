# Bug 438: Damage that a region's next owner finds is never reported or mended

State: open

Found by: an independent test of sealed files (S1).

## How it showed, and its likely cause

- Kind: lost data (and a broken promise of mending). Promise: P69 ("replaced ... whichever node finds it", else `file_damaged` in 10 s); then P64 ("restarting one is always safe").
- What happens: one bit of a base file is flipped, in a collection that is read but not being written. One owner dies (3 query nodes), or is down for 10 s and returns (2 query nodes).
  The node that is to take the copy logs "cannot load a region: damaged file" every 4 s for ever. The coordinator never hears of it: no mending, no `file_damaged`, only "cannot move regions: context deadline exceeded" each minute.
  The region stays on one copy, in memory only. When that owner is restarted, all its rows are gone for good. Not K19: the damage WAS noticed on a read, and a sound owner was there for over a minute.
- Trigger: one altered file, one query node lost, no write to the collection. (By the code, the sweep catches a missing file within a minute, but never an altered or short one.)
- Repeats: 4 of 4 (2 of each case), and the loss in the 2 of those that restarted the other owner. `tidewater status` exits 0 meanwhile. Controls pass: one upsert after the damage is found (mended in seconds); no damage; a restart so quick that the node keeps its region.
- Cause: internal/role/query/load.go `noteDamage` only stores the name, and internal/role/query/server.go `prepare` is the only caller of `takeDamagedFiles`. A move uses `preload`, which returns only "still loading" after 60 s.
  planner/prepare.go `prepare` sends no Prepare to a node that has its (empty) share of the newest view; `wantsHeat` asks only nodes that hold a region, and only if there are over two.
- Fix: have the query node call `Node.ReportDamage` from `load` (and from `restore` and `loadAgain`, which drop such errors), as the index node and the gateway do.
- Test: test_S1_damage_that_a_new_owner_finds_is_mended

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_S1_damage_that_a_new_owner_finds_is_mended`, expected to fail.
