# Bug 488: Switching an alias between unrelated collections deletes the rows whose keys the old one banned

State: open

Found by: an independent reading of the project's records (K18).

## How it showed, and its likely cause

Switching an alias deletes the new collection's rows whose keys the old one banned. An upsert naming no partition moves the row to `_default`, and a delete naming its old partition then leaves it.

## Fix

None. Promise P128 says that a name's next holder gets its bans and loses those rows, with or without forwarding, and `TestNamesThatMove` requires that.
Nothing tells an unrelated row from a copy of the banned one, whose original is gone. Keeping the row would show a banned key under the name.
Refusing the switch would close this, but would also refuse every rebuilt collection that holds a row which was banned meanwhile. That is a choice between two promises.

## Tests

`test_K18_switch_between_unrelated_collections`, expected to fail.
