# Bug 828: The search iterator of pymilvus's `Collection` repeats a key that has a backslash

State: fixed

Found by: an independent test of the clients.

## How it showed

Of the keys `a`, `shop\new`, `y` and `z`, it gave the second three times, left out `z`, and raised no error. The repeats showed in six releases from 2.4.0 to 3.0.5. With `shop/new` the result is right.

## Cause

The iterator leaves out the keys at its last score with `id not in ["KEY"]`, and does not escape them. Only queries and deletes were checked for pasted keys.
Java's `searchIterator` had the same fault, and so did a key such as `b","y`.

## Fix

A later page is refused if that list has an escape (`checkExcludedKeys`). A page is itself refused if the keys at its last score have quotes that would leave a valid filter (`checkLastHits`).
The keys are not taken literally, since a first page with its caller's own range and filter may have the same form.

Go SDK 2.4.2 has a search iterator that its `Client` interface leaves out. Its pages are not marked, and are not checked.

## Tests

`test_older_search_iterator_with_a_backslash_in_a_key`.

## Cost

Such an iterator fails, with an error that names the newer kind. So does one with both ends of a range and its own filter of that form, unless that is in parentheses.
