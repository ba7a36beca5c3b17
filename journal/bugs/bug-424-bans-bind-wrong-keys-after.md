# Bug 424: Bans bind the wrong keys after the key's type changes

State: fixed

Found by: an independent reading of the project's records (K10).

## How it showed

After a name passed to a collection with another type of key, a ban of 7 did not bind "7", nor one of "7" the integer. A ban of 0 bound "".

## Cause

A ban keeps only its key's digest, which has no type.

## Fix

Bans of integers, other than 0, now bind their decimal strings too, since the digest of an integer can be reversed.

A ban of "7" now binds 7 too, as do those already stored. The digest has the string's XXH64, which can be undone for up to 11 characters by guessing the last three.

Each further character would take ten times as many guesses, and 0 and "" have one digest, which stored ledgers fix.
So a name no longer passes to a collection with another type of key while it has a ban in force of any string, or of 0. That covers a create, a restore, a switch, a rename and a new alias.
The text that stands for a banned integer does not count, so a name can go from integers to strings and back.

The catalog notes the key's type in its record of the call that freed the name. A note in the ledger was the first plan, but would add a write to every drop.
If the catalog has no such record, as for bans that were only synced, the digests tell: an integer's can be reversed, and 0 is taken for the integer.

Two other ways were weighed, and not built. Every write of an integer could look up its text in the bans of another shard, at a round trip each.
Banning 7 along with "7" would double the bans of every collection whose strings are numbers, and would miss those already stored.

We meant to delete the reversal of short strings, `ban/unhash.go`. It stays for `bans copy` and `bans sync` into a live collection with integer keys, which change no name's type.
Refusing a sync would stop all its other bans, and dropping the conversion would free keys that are bound today. Longer numbers and 0 are refused there (bug 1220).

## Tests

`test_K10_bans_across_a_change_of_the_keys_type`, `test_a_change_of_the_keys_type_waits_until_every_ban_can_follow`, `TestOnlyTheBansOfIntegersOtherThanZeroConvertExactly`
and `TestABanOfDecimalTextBindsItsIntegerUntilItIsLifted`.

## Cost

A name with bans of strings keeps its type until they are lifted. A converted ban is listed twice. Creating a collection under a new name reads that name's bans once more.
