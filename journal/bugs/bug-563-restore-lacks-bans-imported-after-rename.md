# Bug 563: A restore lacks the bans that its collection imported after a rename

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A collection was renamed after its backup, and given a ban by `bans copy`. Its restore lacked the ban.

## Cause

Under the later name, a restore took only the bans that were made in the same rows.

## Fix

It takes every ban that is in force there.

## Tests

The case of bug 563 in `test_operators_names_finds.py`.

## Cost

None.
