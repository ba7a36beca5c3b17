# Bug 830: With no filter, the query iterator of pymilvus's `Collection` skips the empty key and the greatest Int64

State: open

Found by: an independent test of the clients.

## How it showed

`Collection.query_iterator()` left out the row with the key `""`, and that with 2^63 - 1. It raised no error. `MilvusClient.query_iterator` of 3.0.5 returns both. The documents name such a fault only for Node.

## Likely cause

Given no filter, the SDK makes one up: `id != ""`, or `id < 9223372036854775807`. A caller could write the same, so the gateway may be able only to refuse it while that key is live.

## Tests

`test_pymilvus_iterator_with_no_filter_gives_every_key`, which is expected to fail, and its control.
