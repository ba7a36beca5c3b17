# Bug 685: An empty `--release-deleted-in=` runs a whole restore

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

With no name after the flag, as an unset variable gives, the command created and filled the collection.

## Cause

The command chose between a release and a restore by the length of the list.

## Fix

It refuses the empty list.

## Tests

`TestAReleaseUndoesNoLaterChange`.

## Cost

None.
