# Bug 750: an iterator skips rows if its last key has quotes and is taken down

State: fixed

Found by: an independent test of the fix of bug 656.

## How it showed

Of the keys `a`, `b" and id > "y`, `c`, `d` and `z`, pymilvus's query iterator returned the first two. The second was then deleted. The iterator went on with `z`, and left out `c` and `d` with no error.
Without the delete, the page is refused.

## Cause

`checkCursor` looks for the pasted key among the live rows, when the next page is asked for.

## Fix

The page that ends with the key is itself refused, if the key's quotes would end the string and still leave a valid filter (`checkLastKey`).

Two other ways were rejected by reading. A read at the iterator's snapshot does not show the key, since pages leave out rows that were deleted later.
Nor does the text settle it: a first page has its caller's filter with no parentheses, and that may have the same form.

An iterator that the gateway cannot recognise still relies on the key being live, which is part of [bug 570](bug-570-absent-id-that-looks-like-a-filter.md).

## Tests

`test_iterator_whose_last_key_has_quotes_and_is_taken_down` and `TestALastKeyThatReadsAsAFilterIsRefused`.

## Cost

Such an iterator fails one page sooner, even if its caller would not have asked for another.
