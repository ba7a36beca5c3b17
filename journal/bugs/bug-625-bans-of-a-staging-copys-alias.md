# Bug 625: A restore takes the bans of a staging copy's alias as its own, without a warning

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

The alias qa moved from an unrelated test collection to a staging copy of c. A restore of c, even with `--ignore-deletes-in staging`, then banned a live row for a test's ban. It counted the row but exited with 0, where docs/operate/backup-and-restore.md promises a warning and status 3.
9c5d3a5 passes the case.

## Cause

`banSources` read the aliases of every copy (bug 561), and `readBans` counted any ban of an unrelated root as the target's own.

## Fix

Such a ban counts as another collection's if it came through an alias that only a copy of another name has. The target still gets it, as it may be a takedown, but the restore warns and exits with 3.

## Tests

The case of bug 625 in `test_reruns_and_restores_finds.py`.

## Cost

None.
