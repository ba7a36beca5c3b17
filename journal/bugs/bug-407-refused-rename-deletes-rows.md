# Bug 407: a refused rename or alias call has already deleted and banned rows

State: fixed

Found by: an independent test of a marketplace's workload

## How it showed

A call was refused for `database.max.collections` or the limit of 64 aliases, but the collection had lost the rows that the name bans.

## Cause

The limits were checked only when the catalog was published, after the bans had been copied.

## Fix

`CheckRename` and `CheckAliasRoom` check them before the copy too. A call that loses a race for the last place, or whose copy fails part way, can still have copied bans.

## Tests

`test_M5_a_refused_change_of_name`.

## Cost

None.
