# Bug 465: A resent change of definition undoes a later one

State: open

Found by: an independent test of the clients (C19).

## How it showed, and its likely cause

- What: the partition is back, empty. pymilvus, and Node by hand. Promise: P49. By hand too: a resent `alter_collection_field` undoes a later one.
- Cause: partitions.go `createPartition` lacks the `guardAddition` that aliases and databases have. fields.go `alterCollectionField` has no guard. Server can fix: yes.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_C19_resent_create_after_a_drop`, expected to fail.
