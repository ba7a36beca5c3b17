# Bug 489: An upsert that names no partition moves its row, so a delete in the old partition leaves it

State: fixed

Found by: an independent reading of the project's records (K18).

## How it showed

A row was inserted into `uk`, and upserted with no partition. `delete(ids=[7], partition_name="uk")` then succeeded, and the row still showed.

## Cause

A key is unique in its collection, so the upsert moved the row to `_default`. A delete that names a partition spares the others, and said nothing of what it had spared.

## Fix

A delete of keys in a named partition deletes those that are there. It then fails if one of its keys is live in `_default`, and the error says to name no partition.

Deleting that row would break the promise to spare other partitions. Leaving an upserted row in its partition would need a read before every upsert, and would undo a documented way to move one.
A row reaches any other partition only by a write that names it, so those are not checked. Nor is a filter that lists no keys, since it says nothing of which rows its caller expects.

## Tests

`test_K18_takedown_that_names_the_partition_of_the_insert`.

## Cost

One more read for such a delete. A program that moves a row to `_default` and then deletes it in its old partition now gets an error, and should leave that delete out.
