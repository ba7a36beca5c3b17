# Bug 623: A copy's damaged manifest stops the restore of its original

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

Every backup of c was whole, but `restore c` asked for `--backup`, because an older manifest of its staging copy was damaged. It happens only if c has an alias.
9c5d3a5 passes the case.

## Likely cause

`ListUnder` in internal/api/backup/aliases.go (bug 562) matches the name and the word Aliases anywhere in the text, so also among the relatives.

## Tests

The case of bug 623 in `test_reruns_and_restores_finds.py`.
