# Bug 488: Switching an alias between unrelated collections deletes the rows whose keys the old one banned

State: fixed

Found by: an independent reading of the project's records (K18).

## How it showed, and its likely cause

Switching an alias deletes the new collection's rows whose keys the old one banned. An upsert naming no partition moves the row to `_default`, and a delete naming its old partition then leaves it.

## Fix

[A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md). Nothing tells an unrelated row from a copy of the banned one, so the switch is refused, and names the keys.
Milvus's switch changes only metadata, so nobody expects it to erase rows, and keeping them would show a banned key. The upsert's half is bug 752.

## Tests

`test_K18_switch_between_unrelated_collections`, and `test_a_takedown_during_a_switch` for a ban that races the switch.

## Cost

A rebuild that has a row which was banned meanwhile takes one more command, `tidewater bans copy`.
