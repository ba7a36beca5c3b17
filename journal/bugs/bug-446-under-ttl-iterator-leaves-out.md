# Bug 446: Under a TTL, an iterator leaves out rows that were renewed in time, or shows an expired one

State: open

Found by: an independent test of a marketplace's work (M6); an independent test of the answers of reads (A1).

## How it showed, and its likely cause

### M6

- What: 100 listings are renewed in time, after an iterator's first page. When their old expiry passes, it ends with no error after 10 rows.
  Query and search iterators; ttl_field and ttl.seconds.
- Promises: P34 ("never wrong"), P135, P224. Trigger: plain use.
- Repeats: 15 of 15. Control 5 of 5.
- Cause: api/milvus/scope.go visibleIn applies the present time to the snapshot's old version of each row.
- Fix: for a key written since the snapshot, judge expiry by its newest version, as later deletes are honoured; or fail the page.

### A1

- **Kind:** wrong answer. **Promises:** P34 ("never wrong"), P135, P224, P133.
- **What happens:** 30 rows are renewed in time, so none ever expires. A query or search iterator that began before the renewal ends with no error after 10 of the 30. Conversely, if an edit puts a row's `ttl_field` in the past, later pages still show it until the purge.
- **Trigger:** a renewal after the first page, and the old expiry passing before the last. No fault. An iterator may last an hour.
- **Repeated:** 3 of 3 for each iterator, and 2 of 2 for the converse. The controls (the same write before the first page) always passed.
- **Cause:** `visibleIn` in internal/api/milvus/scope.go makes `Visible(now)` anew for each page. `answerPinned` (internal/cluster/serving/iterator.go) applies it to the snapshot's old version of each row. This is not K2, which is in edits at an alias switch.
- **Fix:** judge expiry by the key's newest version, as later deletes are. Judging at the snapshot's time alone would show expired rows until the purge.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M6_iterator_over_listings_that_are_renewed`, `test_A1_an_iterator_returns_rows_that_were_renewed_in_time`, `test_A1_an_iterator_lacks_an_auction_that_was_ended_early`, expected to fail.
