# Bug 676: An empty `--release-deleted-in=` runs a whole restore

State: open

Found by: an independent test of the operator's tools.

## How it showed

With a target that does not exist, the command creates and fills it, and exits with 0. An empty `--release=` is refused.

## Likely cause

The command probably chooses a release by the length of the list, and not by whether the flag was given.

## Tests

`test_empty_release_restores_nothing`.
