# Bug 623: A copy's damaged manifest stops the restore of its original

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

Every backup of c was whole, but `restore c` asked for `--backup`, because an older manifest of its staging copy was damaged. It happens only if c has an alias.
9c5d3a5 passes the case.

## Cause

`ListUnder` (bug 562) looked for the name and the word Aliases anywhere in a damaged manifest, so also among its relatives.

## Fix

It looks only at the lists of aliases in the manifest's own definition.

## Tests

The case of bug 623 in `test_reruns_and_restores_finds.py`.

## Cost

None.
