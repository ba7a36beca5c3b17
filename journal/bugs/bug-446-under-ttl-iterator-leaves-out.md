# Bug 446: Under a TTL, an iterator leaves out rows that were renewed in time, or shows an expired one

State: fixed

Found by: an independent test of a marketplace's work (M6); an independent test of the answers of reads (A1).

## How it showed, and its cause

### M6

- What: 100 listings are renewed in time, after an iterator's first page. When their old expiry passes, it ends with no error after 10 rows.
  Query and search iterators; ttl_field and ttl.seconds.
- Promises: P34 ("never wrong"), P135, P224. Trigger: plain use.
- Repeats: 15 of 15. Control 5 of 5.
- Cause: api/milvus/scope.go visibleIn applies the present time to the snapshot's old version of each row.

### A1

- **Kind:** wrong answer. **Promises:** P34 ("never wrong"), P135, P224, P133.
- **What happens:** 30 rows are renewed in time, so none ever expires. A query or search iterator that began before the renewal ends with no error after 10 of the 30. Conversely, if an edit puts a row's `ttl_field` in the past, later pages still show it until the purge.
- **Trigger:** a renewal after the first page, and the old expiry passing before the last. No fault. An iterator may last an hour.
- **Repeated:** 3 of 3 for each iterator, and 2 of 2 for the converse. The controls (the same write before the first page) always passed.
- **Cause:** `visibleIn` in internal/api/milvus/scope.go makes `Visible(now)` anew for each page. `answerPinned` (internal/cluster/serving/iterator.go) applies it to the snapshot's old version of each row. This is not K2, which is in edits at an alias switch.

## Fix

A later page takes the rows that were live at its snapshot. A Strong read of their keys then says which are live now, and the page is filled again if some are not.
If the TTL has changed since the snapshot, or just before it, only the second test applies. A row that had expired by the snapshot can then show, if its key was listed anew before the purge.

Keeping later versions in the pin would have spared the read, but takes memory for every write and a new message. Listing all expired keys first would fail every page during a mass expiry.

Backups and exports had the same mistake over a shorter time: they judged their snapshot after waiting for its seal. They now judge it as of the call's start.

It costs a barrier and a read by keys for each later page under a TTL. A page that must pass over more than 65,536 expired rows fails until they are purged, and can be asked for again.

## Tests

`test_M6_iterator_over_listings_that_are_renewed`, `test_A1_an_iterator_returns_rows_that_were_renewed_in_time`, `test_A1_an_iterator_lacks_an_auction_that_was_ended_early`. Also `test_an_iterator_passes_over_ended_rows_and_keeps_renewed_ones`.
