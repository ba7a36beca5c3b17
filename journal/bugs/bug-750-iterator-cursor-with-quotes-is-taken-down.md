# Bug 750: an iterator skips rows if its last key has quotes and is taken down

State: open

Found by: an independent test of the fix of bug 656.

## How it showed

Of the keys `a`, `b" and id > "y`, `c`, `d` and `z`, pymilvus's query iterator returned the first two. The second was then deleted. The iterator went on with `z`, and left out `c` and `d` with no error.
Without the delete, the page is refused.

## Likely cause

`checkCursor` looks for the key at a Strong snapshot. Bugs 570 and 656 take the request for a filter by hand, but pymilvus marks it as a later page, and names a snapshot at which the key was live.
Since 2.5 it also puts its caller's filter in parentheses, so the text alone shows where the pasted key begins. Node's pages have no such marks.

## Tests

`test_iterator_whose_last_key_has_quotes_and_is_taken_down`, which is expected to fail.
