# Bug 828: The search iterator of pymilvus's `Collection` repeats a key that has a backslash

State: open

Found by: an independent test of the clients.

## How it showed

Of the keys `a`, `shop\new`, `y` and `z`, it gave the second three times, left out `z`, and raised no error. The repeats showed in six releases from 2.4.0 to 3.0.5. With `shop/new` the result is right.

## Likely cause

The iterator leaves out the keys at its last distance with `id not in ["KEY"]`, and does not escape them. `checkIDs` and `checkCursor` do not look at searches, though these are marked as an iterator's. See bug 224.

## Tests

`test_older_search_iterator_with_a_backslash_in_a_key`, which is expected to fail, and its control.
