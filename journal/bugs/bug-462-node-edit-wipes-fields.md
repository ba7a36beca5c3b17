# Bug 462: a Node edit whose rows named different fields wiped the others

State: fixed

Found by: an independent test of the clients.

## How it showed

An edit of one row's price and another's title nulled the first's title and the second's price.

## Cause

The SDK sends a column for each field that any row names, with nulls for the other rows.

## Fix

A Node partial update with a column of both nulls and values is refused, and the error says to split the call.

## Tests

`test_C13_edit_whose_rows_have_different_fields`.

## Cost

An explicit null has the same bytes, so it cannot share a call with values of that field.
