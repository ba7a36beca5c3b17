# Bug 676: An empty `--release-deleted-in=` runs a whole restore

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

With a target that does not exist, the command creates and fills it, and exits with 0. An empty `--release=` is refused.

## Cause

The command chooses a release by the length of the list, and not by whether the flag was given.

## Fix

The command refuses the empty list.

## Tests

`test_empty_release_restores_nothing`.

## Cost

None.
