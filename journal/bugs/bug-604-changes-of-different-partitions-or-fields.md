# Bug 604: Changes of different partitions or fields refuse each other

State: open

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

Four pymilvus clients each created and dropped partitions of their own, or each altered a field of its own, with no fault. Two or three were refused as delayed or resent. 9c5d3a5 refuses none.

## Likely cause

`LastRemovals` has one record for all drops of partitions and one for all changes of fields, with no names. Compare bug 600.

## Tests

`test_clients_change_different_fields_or_partitions`.
