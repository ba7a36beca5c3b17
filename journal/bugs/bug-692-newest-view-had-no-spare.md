# Bug 692: the newest view had no spare for its first seconds

State: fixed

Found by: `test_damage_to_a_stored_file`.

## How it showed

Every node was killed soon after a seal, and the newest view's record was cut short. No node could read the collection again. `status` reported it, but there was no good copy to put back. That broke P69.

## Cause

A view got its spare only when old files were next collected, 5 s later or more. In a busy collection the newest view therefore seldom had one.

## Fix

The spare is stored [with the view](../../internal/storage/view/ledger.go), as the catalog's is. A crash between the two puts still leaves one copy until the next collection.

## Tests

`TestAViewHasASpareAsSoonAsItIsPublished`, and the cases of `test_damage_to_a_stored_file` for views.

## Cost

Each view takes one more put and three small reads before it is announced, and one more delete later. That was not timed.
