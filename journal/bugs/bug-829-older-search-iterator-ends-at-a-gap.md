# Bug 829: The search iterator of pymilvus's `Collection` ends silently at a gap in the scores

State: fixed

Found by: an independent test of the clients.

## How it showed

With rows at squared distances of 1, 4, 9 and 400, and batches of two, it gave three rows and no error. With the last at 16, it gives all four.

## Cause

The SDK pages by range searches whose width comes from an earlier page, and gives up after 21 empty ones. Java's `searchIterator` does the same.

## Fix

The gateway remembers the radius of an iteration's first page, which is its caller's own, or none. When the SDK widens a range that was empty, the page is served with that radius (`rangeIterations`).

Two ways that keep no state were rejected by reading the SDK. Returning the next row would pass a caller's radius, which a later page does not show. Failing the page would fail every search for near duplicates that has rightly ended.

What remains is [bug 905](bug-905-older-search-iterator-that-no-gateway-follows.md).

## Tests

`test_older_search_iterator_crosses_a_gap_in_the_scores` and `test_older_search_iterator_keeps_its_radius_and_filter_across_a_gap`.

## Cost

A gateway keeps about 100 bytes for each of up to 32,768 iterations. Nothing more is read, since the radius is applied to the answer.
