# Bug 556: a resent change of a property undoes a later one

State: fixed

Found by: an independent test of the clients.

## How it showed

pymilvus set `timezone` or `allow_insert_auto_id`, and the reply was lost. Another client set another value, and the retry put the first back.

## Cause

`alterProperties` checks a retry only for the TTL and `tidewater.deletes_are_bans`.

## Fix

Every change of a property is recorded and checked, as that of a field is.

## Cost

pymilvus's later changes of a collection's properties are each challenged once.

## Tests

`test_resent_change_of_a_property`.
