# Bug 1840: The empty string key is shown as 0

State: fixed

Found by: the fuzzer, with seed 256228620, in CI. Release ca3a802a has it.

## How it showed

`restore --list-held` printed a held row whose key is `""` as `0`, and `--release=0` then said that the restore held no such row. Had the row `"0"` been held too, that one would have been released instead.
`bannedIds`, `changedIds` and their gRPC forms listed the number 0, so a caller that resent a batch without those keys was refused again. Other commands and errors named 0 as well.

## Cause

A key does not record its type, so 0 and `""` are one value, and the code that showed keys guessed an integer. The fuzzer was right, and has not changed.

## Fix

[`Key.Spell` and `NameKeys`](../../internal/data/schema/key.go) take the type of the collection's keys. A search by type found every place that formats a key, and those that a user reads now give it.
Two reports of internal faults still use `String`. A list of bans still shows 0: a ban belongs to a name, which has no type, and that ban binds both keys.

## Tests

`TestTheEmptyKeyIsNotShownAsZero`, in both layouts of the gateway. It covers restores, unbans and the two lists of keys, but not each error's text.

## Cost

None. No message between nodes and no stored format has changed.
