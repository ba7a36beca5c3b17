# Bug 604: Changes of different partitions or fields refuse each other

State: fixed

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

Four pymilvus clients each created and dropped partitions of their own, or each altered a field of its own, with no fault. Two or three were refused as delayed or resent. 9c5d3a5 refuses none.

## Cause

`LastRemovals` had one record for all drops of partitions and one for all changes of fields, with no names. Compare bug 600.

## Fix

Each property of each field has its own record. A partition's creation is checked against the last drop of its own name.

## Tests

`test_clients_change_different_fields_or_partitions` and `TestDropsOfPartitionsAreKeptByName`.

## Cost

A definition names its last 64 dropped partitions. One record stands for all the earlier ones, and counts as a drop of any name.
A gateway of 9c5d3a5 records no names, so a resent creation can still undo a drop that it made.
