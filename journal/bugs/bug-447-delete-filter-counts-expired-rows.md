# Bug 447: A delete by filter counts expired rows, and bans them

State: fixed

Found by: an independent test of a marketplace's work (M7); an independent test of the answers of reads (A11).

## How it showed, and its cause

### M7

- What: one row matches, the count is 2, and with deletes_are_bans the expired key cannot be listed anew.
- Promises: P46, P212, P213. Trigger: plain use within 5 s of an expiry. Minor.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: api/milvus/write.go deleteRows has no Visible filter. That it deletes hidden rows is meant (journal/api/time-to-live.md).

### A11

- **Kind:** wrong answer. **Promises:** P212 ("only the rows that match now"), P46, and docs/guide/expiry.md (an expired key "is not banned even if the collection's deletes are").
- **What happens:** a strong query has no row, but the delete counts one, and the key's next listing is refused as banned. The window lasts until the purge, about 5 s.
- **Repeated:** 3 of 3. The control (after the purge) passed 3 of 3.
- **Cause:** deletes by filter see hidden rows on purpose (internal/api/milvus/write.go:204; journal/api/time-to-live.md), for fear of a fast clock. The guides do not say so.

## Fix

Each page of matching keys is read again, for those whose rows are hidden. They are deleted if unchanged, but neither counted nor banned. That is one more read a page, in collections that hide rows.
Two separate passes, over live and hidden rows, could both have missed a row that was renewed between them.

## Tests

`test_M7_delete_by_filter_over_an_expired_row`, `test_A11_a_delete_by_filter_neither_counts_nor_bans_an_expired_row`.
