# Bug 566: `--ignore-deletes-in` misses a copy that is named by an alias, or was renamed

State: open

Found by: an independent test of the operator's tools.

## How it showed

Delete a row in a restored copy, and back the original up again. Rename the copy, or give it an alias. A restore of the first backup with `--ignore-deletes-in` and that name says that the rows come back, but holds them and exits with 3.

## Likely cause

`Options.ignores` compares only the name under which each copy of a delete was recorded.

## Tests

`make regression ONLY=566`. The control's copy has had one name.
