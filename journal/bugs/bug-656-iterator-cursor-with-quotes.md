# Bug 656: an iterator skips rows if a page ends with a key that reads as a filter

State: fixed

Found by: an independent test of the clients.

## How it showed

Of the keys `a`, `b" and id > "y`, `c`, `d` and `z`, in pages of two, pymilvus's query iterator left out `c` and `d` with no error. Node's did the same after `b' && id > 'y`.

## Cause

The SDKs paste the last key into the next filter. `checkCursor` returns at once unless the filter has a backslash.

## Fix

A page is refused if some text after its bound has a quote in it, could be the pasted key, and is a live key. Other pages cost a read only if their filters have such text.
If that key is deleted between two pages, the request is the same as a filter by hand, as in [bug 570](bug-570-absent-id-that-looks-like-a-filter.md).

## Tests

`test_iterator_whose_page_ends_with_a_key_that_has_quotes`.
