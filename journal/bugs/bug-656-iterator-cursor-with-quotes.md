# Bug 656: an iterator skips rows if a page ends with a key that reads as a filter

State: open

Found by: an independent test of the clients.

## How it showed

Of the keys `a`, `b" and id > "y`, `c`, `d` and `z`, in pages of two, pymilvus's query iterator left out `c` and `d` with no error. Node's did the same after `b' && id > 'y`.

## Likely cause

The SDKs paste the last key into the next filter. `checkCursor` returns at once unless the filter has a backslash.

## Tests

`test_iterator_whose_page_ends_with_a_key_that_has_quotes`, which is expected to fail.
