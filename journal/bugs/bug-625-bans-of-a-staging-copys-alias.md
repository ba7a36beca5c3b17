# Bug 625: A restore takes the bans of a staging copy's alias as its own, without a warning

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

The alias qa moved from an unrelated test collection to a staging copy of c. A restore of c, even with `--ignore-deletes-in staging`, then banned a live row for a test's ban. It counted the row but exited with 0, where docs/operate/backup-and-restore.md promises a warning and status 3.
9c5d3a5 passes the case.

## Likely cause

`banSources` in internal/api/backup/bans.go reads the aliases of every copy (bug 561), and `readBans` counts a ban of an unrelated root as the target's own.

## Tests

The case of bug 625 in `test_reruns_and_restores_finds.py`.
