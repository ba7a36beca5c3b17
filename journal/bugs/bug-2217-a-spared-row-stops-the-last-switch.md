# Bug 2217: A row that a forwarded delete has spared stops the last switch

State: open

Found by: an independent test of the last fixes. It follows from the fix for bug 2141.

## How it showed

A canary has a row of version 3, which a late delete at version 2 under the other alias rightly spares. The switch of that alias is then refused, and names the key, which has no row to copy in the old collection.

## Cause

[`reconcile`](../../internal/role/gateway/reconcile.go) counts a row with no original as a difference, whatever the version of that delete.

## Fix

None yet. Accept a row whose version is above that of the old collection's delete.

## Tests

`test_the_last_switch_accepts_a_row_that_a_forwarded_delete_has_spared`, which has a control.

## Cost

None yet.
