# Bug 905: The older search iterator ends at a gap in the scores if the gateway does not know its radius

State: fixed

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

## Fix

A gateway that does not know the radius fails the page from which the SDK would end: one whose next row lies beyond twenty times its width, and may be within the radius.
The SDK's last run of empty pages always starts from its narrowest range, so this needs no memory of earlier pages. Sharing first pages between gateways was not tried.

The other safe-looking answer, to return the next row, would pass A's radius. So A now fails where it had rightly ended, but only at a gateway that cannot tell it from B.
`MilvusClient.search_iterator` of a recent pymilvus, and Java's `searchIteratorV2`, have no such limit.

## Tests

`test_older_search_iterators_that_differ_only_in_radius` and `test_older_search_iterator_whose_gateway_has_restarted`. The first had demanded B's fourth row, which no server can give without passing A's radius. It now demands that row or the error.
