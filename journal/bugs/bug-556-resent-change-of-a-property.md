# Bug 556: a resent change of a property undoes a later one

State: open

Found by: an independent test of the clients.

## How it showed

pymilvus set `timezone` or `allow_insert_auto_id`, and the reply was lost. Another client set another value, and the retry put the first back.

## Likely cause

`alterProperties` checks a retry only for the TTL and `tidewater.deletes_are_bans`.

## Tests

`test_resent_change_of_a_property`.
