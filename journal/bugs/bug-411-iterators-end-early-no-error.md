# Bug 411: Iterators end early with no error when their name, metric or fields change

State: open

Found by: an independent test of the clients (C4); an independent test of the answers of reads (A10).

## How it showed, and its likely cause

### C4

- What: after an alias switch, or a drop and re-creation, Java's query iterator, the Go client's `SearchPage` and the REST cursor return an empty page: 3 of 10
  rows and no error, though both collections hold all ten. (pymilvus fails loudly, K37.)
- Promise: P135, P34, and compatibility.md's "never gives a wrong answer".
- Cause: options.go `page` checks the collection only if the client sends `collection_id`, and paging.Iterator's token has none. `acquirePinned` then reads the new
  collection at the old snapshot, even one from before it was created.
- Server can fix: yes. Put the collection's ID in the token, and refuse a snapshot older than the time at which the collection took the name, as `if_unchanged_since` does.

### A10

- **Kind:** wrong answer. **Promises:** P34, P135.
- **What happens:** with no row written, a search iterator ends after 41 of 100 rows if the index goes from L2 to COSINE. A query iterator on a dynamic `stock` ends after 10 of 100 if that field is added. Neither fails.
- **Repeated:** 3 of 3 each. The control (the same metric, another field) passed 3 of 3.
- **Cause:** each page is compiled under the current definition, and `collection.page` (internal/api/milvus/options.go) checks only the collection's ID. The cursor's distance is then read in the new metric.
- **Fix:** refuse a page whose snapshot is older than a change of metric, or than a field that its filter names.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_C4_iterator_whose_name_passes_to_another_collection`, `test_A10_an_iterator_across_a_change_of_definition_is_right_or_fails`, expected to fail.
