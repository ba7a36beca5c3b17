# Bug 696: An iterator that fetches ahead hands over a row after its takedown

State: open

Found by: an independent reading of the project's records (K16).

## How it shows

The search iterator of pymilvus's `Collection` fetches rows when it is made, and `next()` hands them over later. One with an `external_filter_func` keeps rows too. Node's `searchIterator` ends silently on a failed page.

## Why no server can fix it

`next()` sends nothing while the SDK has a page in hand. So the server gets one search and then one delete in both histories, and has answered the search before they differ.

| | What happened | What is right |
|---|---|---|
| A | The iterator is made, `next()` is called, and the row is taken down | The page has the row |
| B | The iterator is made, the row is taken down, and `next()` is called | The page lacks it |

Node's iterator catches whatever a page throws, so no error can reach its caller. [The guide](../../docs/guide/pages.md) names the iterators to use.

## Tests

`test_older_search_iterator_after_a_takedown`, expected to fail.
