# Bug 2093: The Go client's SearchLike failed beside a second vector

State: fixed

Found by: an independent test of the clients (C10).

## How it showed

The error asked for an `anns_field`, which the caller could not give.

## Cause

Only searches by a vector sent the field's name.

## Fix

[`SearchLike`](../../client/pages.go) sends it too.

## Tests

`TestSearchLikeNamesItsVector`.

## Cost

None.
