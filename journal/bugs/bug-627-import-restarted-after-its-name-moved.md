# Bug 627: An import that is restarted after a switch or a restore revives deleted rows

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

An import by a name failed, and a row was deleted under that name. The alias was switched, or the collection was dropped and restored. The second run brought the row back without a word.
9c5d3a5 does the same.

## Likely cause

Bug 498's note and its deletes go by the collection's ID, though an import goes by name.

## Tests

The case of bug 627 in `test_reruns_and_restores_finds.py`.
