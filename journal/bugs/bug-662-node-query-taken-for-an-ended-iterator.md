# Bug 662: a Node query is refused as the last page of an iterator that has ended

State: open

Found by: an independent test of the clients.

## How it showed

Of the keys 10, 20, 30 and 40, an iterator with a limit of 2 returned two and ended. After 25 was inserted, a plain query for `id > 20` with a limit of 2 threw "rows were inserted during this iteration".

## Likely cause

The gateway does not know an iterator's limit, and its record of the next page does not expire once a page has been served. It came with the fix of bug 162.

## Tests

`test_node_pages_by_hand_after_an_iterator_with_a_limit`, which is expected to fail.
