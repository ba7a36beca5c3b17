# Bug 662: a Node query is refused as the last page of an iterator that has ended

State: open

Found by: an independent test of the clients.

## How it showed

Of the keys 10, 20, 30 and 40, an iterator with a limit of 2 returned two and ended. After 25 was inserted, a plain query for `id > 20` with a limit of 2 threw "rows were inserted during this iteration".

## Cause

The gateway does not know an iterator's limit, and its record of the next page does not expire once a page has been served. It came with the fix of bug 162.

## Why it is open

These histories send the same bytes.

| | What happened | What is right |
|---|---|---|
| A | An iterator with a limit of 2 returns 10 and 20. After 25 is inserted, a query asks for two rows after 20 | 25 and 30 |
| B | An iterator with no limit counts 4, and returns 10 and 20. After 25 is inserted, its last page asks for two rows after 20 | An error, since 40 would be skipped |

The SDK never sends an iterator's limit. Letting the record expire would only guess from timing, and make slow iterators skip rows silently. The error names a form that works.

## Tests

`test_node_pages_by_hand_after_an_iterator_with_a_limit`, which is expected to fail.
