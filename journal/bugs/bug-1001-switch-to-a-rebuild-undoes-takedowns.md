# Bug 1001: A switch to a plain rebuild undoes takedowns

State: fixed

Found by: an independent review of the open losses (N2).

## How it showed

Milvus's usual rebuild fills a second collection and switches the alias. It sets no forwarding property, so a row that was taken down after it had been copied was back.
The same followed a rename, a new alias, and a restore of the rebuild under the name.

## Cause

Only bans followed a name, unless the operator had declared a successor.

## Fix

[A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md). The move is refused, and names the keys. A restore holds the rows.

## Tests

`test_a_switch_to_a_rebuild_names_the_keys_that_are_down`, and the other cases of this bug in `test_name_takedowns.py`.

## Cost

Unrelated collections that number their rows alike are refused too, and need another name.
