# Bug 565: `retire` refuses the alias that `backup` and `restore` take

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

`retire ALIAS` said that the place had no backup of it.

## Cause

It listed only the folder of that name.

## Fix

It finds backups as a restore does.

## Tests

The case of bug 565 in `test_operators_names_finds.py`.

## Cost

None.
