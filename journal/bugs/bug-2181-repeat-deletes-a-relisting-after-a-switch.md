# Bug 2181: `repeat-takedowns` deletes a relisted key once the old collection has been emptied

State: fixed

Found by: an independent test of the fixes for bugs 2140 to 2147. It came with the fix for bug 2144.

## How it showed

A lost takedown is repeated, and its key is listed again. The alias moves to a collection that has the key, and the old collection is emptied. A second run of the command deletes the key, and does not name it.

## Cause

`deleteLost` in [promotion.go](../../internal/api/admin/promotion.go) spares a key in a later holder only if the promoted collection still has its row.

## Fix

The promoted collection reports every lost key that it has deleted since the promotion, whether or not that has a row. Its heirs only name those.

## Tests

`test_a_key_that_was_listed_again_is_spared_after_its_collection_is_emptied`, which has a control.

## Cost

None yet.
