# Bug 829: The search iterator of pymilvus's `Collection` ends silently at a gap in the scores

State: open

Found by: an independent test of the clients.

## How it showed

With rows at squared distances of 1, 4, 9 and 400, and batches of two, it gave three rows and no error. With the last at 16, it gives all four.

## Likely cause

The SDK pages by range searches whose width comes from its first page, and gives up after a fixed number of empty ones. Each reply is right, so this is the SDK's fault, but no document names it.
Its pages are marked as an iterator's, so the gateway may be able to allow for it.

## Tests

`test_older_search_iterator_crosses_a_gap_in_the_scores`, which is expected to fail, and its control.
