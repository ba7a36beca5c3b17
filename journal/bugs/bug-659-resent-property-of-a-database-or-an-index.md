# Bug 659: a resent change of a database's or an index's property undoes a later one

State: open

Found by: an independent test of the clients.

## How it showed

pymilvus set a property, and the reply was lost. Another client set another value, and the retry put the first back.

## Likely cause

The fix of bug 556 checks only the properties of collections.

## Tests

`test_resent_change_of_a_property_of_a_database_or_an_index`, which is expected to fail.
