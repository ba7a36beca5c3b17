# Bug 659: a resent change of a database's or an index's property undoes a later one

State: fixed

Found by: an independent test of the clients.

## How it showed

pymilvus set a property, and the reply was lost. Another client set another value, and the retry put the first back.

## Cause

The fix of bug 556 checks only the properties of collections.

## Fix

Both calls are now guarded as a collection's are. An index's property is a touched part of the definition (bug 643), and a database keeps the last call for each of its properties.
A property that was set together with `tidewater.deletes_are_bans` left no record either, and now does.

## Tests

`test_resent_change_of_a_property_of_a_database_or_an_index`.

## Cost

A call that is delayed past another change of the same property is refused. Databases and indexes have no records until the cluster version is raised.
