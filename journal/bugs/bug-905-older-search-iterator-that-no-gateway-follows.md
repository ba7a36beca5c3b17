# Bug 905: The older search iterator ends at a gap in the scores if the gateway does not know its radius

State: open

Found by: the work on [bug 829](bug-829-older-search-iterator-ends-at-a-gap.md), of which it is the rest.

## How it showed

One client of pymilvus 2.4.15 made two iterators with the same vector and filter, of which one had a radius. The other ended at a gap in the scores, with no error.
By reading, later SDKs do so if the two also share a snapshot, and any does if the gateway did not serve its first page or has forgotten it.

## Cause

Only the first page shows the caller's radius. With rows at 1, 4, 9 and 400, these two send the same later pages, whose ranges all end before 200.

| | Call | What is right |
|---|---|---|
| A | `search_iterator` with `radius` 200 | It ends after three rows |
| B | `search_iterator` with none | It returns the fourth |

A is an ordinary search for near duplicates, so it cannot be refused. The gateway uses the narrowest radius that it knows of, and otherwise the page's own. Sharing first pages between gateways was not tried.

Use `MilvusClient.search_iterator` of a recent pymilvus, or Java's `searchIteratorV2`.

## Tests

`test_older_search_iterators_that_differ_only_in_radius`, which is expected to fail.
