# Bug 424: Bans bind the wrong keys after the key's type changes

State: open

Found by: an independent reading of the project's records (K10).

## How it showed

After a name passed to a collection with another type of key, a ban of 7 did not bind "7", nor one of "7" the integer. A ban of 0 bound "".

## Cause

A ban keeps only its key's digest, which has no type.

## Fix

Bans of integers, other than 0, now bind their decimal strings too, since the digest of an integer can be reversed.

A ban of "7" now binds 7 too, as do those already stored. The digest has the string's XXH64, which can be undone for up to 11 characters by guessing the last three.

Still open: each further character would take ten times as many guesses, so a ban of a longer number's text does not bind the integer. And 0 and "" have one digest, which stored ledgers fix.
If a file of the ledger is damaged when a collection with integer keys is created, bans of strings may not be converted. Refusing that creation was tried, and stopped the shards whose bans were whole.
Three other ways were weighed, and not built. Every write of an integer could look up its text in the bans of another shard, at a round trip each.
Banning 7 along with "7" would double the bans of every collection whose strings are numbers, and would miss those already stored.
Refusing integer keys under a name with bans of strings would stop every such change.

## Tests

`TestABanOfDecimalTextBindsItsIntegerUntilItIsLifted`, and `test_K10_bans_across_a_change_of_the_keys_type`. Its cases `long_text_to_integer` and `zero_and_empty` are expected to fail.

## Cost

Each such ban is listed twice. A collection with integer keys takes 15 to 30 µs for each ban of a string that it inherits, and its creation reads its name's bans again.
