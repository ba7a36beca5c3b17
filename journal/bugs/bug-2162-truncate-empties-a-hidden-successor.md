# Bug 2162: A user's truncate empties a collection in which she has no right

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

A collection forwarded its takedowns to another, which was then renamed into another database. An admin's truncate of the first was refused, as the guide says. A user with `DatabaseAdmin` on the first database truncated it, and both were emptied.

## Cause

[`truncateCollection`](../../internal/api/milvus/truncate.go) asks `describedProperties` whether there is a successor. That hides one which the caller may not know of.

## Fix

A truncate asks the catalog whether there is a successor, and names it only if the caller may see it.

It costs nothing.

## Tests

`test_truncate_spares_a_successor_that_its_caller_cannot_see` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
