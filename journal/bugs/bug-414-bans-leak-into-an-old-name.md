# Bug 414: a renamed collection's later bans and lifts leak into its old name

State: open

Found by: an independent test of the operator's tools

## How it showed

`listings` was renamed, replaced and emptied. Creating the alias `listings` again then deleted and banned every row of its replacement.
A lift in the renamed collection freed a key under the old name, and a sync of the free name deleted the renamed collection's rows.

## Cause

The ledger `bans/NAME/` belonged both to the name and, for ever, to the first collection that had it.

## Fix

Those three are fixed: a free name has its last holder's bans and its imports, and no others. See [the design](../api/bans-of-a-free-name.md).

Still open:

- A restore takes the bans of every collection that has ever had the name, even those made after it lost it. It restores 0 of 10 rows, now with a warning and exit status 3.
- From reading the code: until a name has another holder, it still follows its last holder's new bans and lifts. So does a name that 9c5d3a5 freed follow its first holder's.

## Tests

The `test_O11_*` regression cases. The `restore` variant of `test_O11_ban_in_a_renamed_collection_spares_the_rows_under_its_old_name` still fails.

## Cost

A few more listings of the store for each creation, drop or move of a name. Not measured.
