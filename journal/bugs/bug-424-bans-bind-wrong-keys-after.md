# Bug 424: Bans bind the wrong keys after the key's type changes

State: open

Found by: an independent reading of the project's records (K10).

## How it showed

After a name passed to a collection with another type of key, a ban of 7 did not bind "7", nor one of "7" the integer. A ban of 0 bound "".

## Cause

A ban keeps only its key's digest, which has no type.

## Fix

Bans of integers, other than 0, now bind their decimal strings too, since the digest of an integer can be reversed.

Still open, and not attempted: a string's digest cannot be reversed, so a ban of "7" does not bind 7. Every write of an integer would have to look up its text too, in the bans of another shard.
And 0 and "" have one digest, which stored ledgers fix.
Two other ways were weighed, and not built. Banning 7 along with "7" would double the bans of every collection whose strings are numbers, and would miss those already stored.
Refusing integer keys under a name with bans of strings would stop every such change, since digests do not show whether any string was a number.

## Tests

`test_K10_bans_across_a_change_of_the_keys_type`. Its cases `text_to_integer` and `zero_and_empty` are expected to fail.

## Cost

Each such ban is listed twice.
