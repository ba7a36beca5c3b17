# Bug 627: An import that is restarted after a switch or a restore revives deleted rows

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

An import by a name failed, and a row was deleted under that name. The alias was switched, or the collection was dropped and restored. The second run brought the row back without a word.
9c5d3a5 does the same.

## Cause

Nothing tells a second run from a new import (bug 498).

## Fix

The record of an unfinished run has its name and its collection, and a later run matches either. That run leaves out the deletes of the name's earlier holders, as one with `--skip` does.

## Tests

The cases of bug 627 in `test_reruns_and_restores_finds.py`.

## Cost

That of bug 498.
