# Bug 114: deletes of very long keys unseated leaders, and a delete by filter of rows with 8 KB keys failed

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Sixteen deletes of one 60 MB key each caused 7 elections. A delete by filter of 16,384 rows with keys of 8,000 bytes caused 3, and failed. It broke P46 and P72 of [the promises](../../test/promises/promises.md).

## Cause

Both put tens of megabytes into one log entry, which the Raft goroutine encodes and copies in a single step. A large delete is staged in chunks, but a chunk holds
whole keys, and nothing limited a key's length. A conditional delete is never staged, and a delete by filter sized its pages by rows: 131 MB in this case.

## Fix

The gateway leaves out the keys that are longer than any row's can be, 65,535 bytes, and still counts them. A delete by filter sizes each page to about 16 MiB of keys,
going by `max_length` at first and then by the keys that it has seen, and falls back if a page proves too large. It deletes a page in conditional writes of 1 MiB, as a restore now does too.
Its pages and the copies of its filter are now charged to its budget. See also [bug 147](bug-147-election-during-a-large-insert.md).

## Tests

`test_deletes_of_overlong_keys_unseat_no_leader`, `test_delete_by_filter_of_rows_with_long_keys`, `TestKeysThatNoRowCanHaveReachNoShard`,
`TestADeleteByFilterSizesItsPagesAndWritesInBytes` and `TestADeleteByFilterIsChargedForItsPages`.

## Cost

If `max_length` is over 1,024, the first page is shorter, down to 256 rows, so a delete by filter may take one more scan. Keys of over 64 bytes take several writes
for a full page. About a hundred deletes by filter that each have a full page fill a gateway's budget, and further large ones are refused as overloaded. Speed was not measured.

## Review

See [the independent review](../reviews/review-of-bounds.md).
