# Bug 827: A Go iterator with batches of one skips rows if its last key has quotes and is taken down

State: open

Found by: an independent test of the clients.

## How it showed

Of the keys `b" and id > "y`, `c`, `d` and `z`, Go SDK 2.6.2's query iterator returned the first, which was then deleted. It went on with `z`, and gave no error. With batches of two, the page is refused.

## Likely cause

The fix of bug 750 does not check a page of one row that names no snapshot, since pymilvus begins with one (`followIterator`). The Go SDKs never name a snapshot.

## Tests

`test_go_iterator_of_single_rows_whose_last_key_has_quotes_and_is_taken_down`, which is expected to fail, and its control.
