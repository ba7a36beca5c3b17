# Bug 223: an id that an SDK does not escape can name other rows

State: partly fixed. The rest is [bug 570](bug-570-absent-id-that-looks-like-a-filter.md).

Found by: an independent tester of the clients.

## How it showed

With the keys `a`, `b` and `a','b`, pymilvus's `delete(ids=["a','b"])` removed the first two and kept the third.

## Cause

The SDKs put quotes round each id and do not escape it, so an id can end its string and go on as part of the filter.

## Fix

A delete or a get of several string ids looks up the runs of adjacent ids, with the quotes between them, that fit the key's `max_length`. It is refused if one is live.
If that read fails or takes 0.5 s, the call goes on as written, so no ordinary takedown needs the query nodes.

The caller can avoid it by giving the ids in a template: `filter="id in {ids}", filter_params={"ids": ids}`. Tidewater's own client does so.

## Tests

`test_takedown_of_a_key_that_looks_like_two`, `TestJoinedIDs` and `TestATakedownOfSeveralStringKeysNeedsNoQueryNode`.

## Cost

Such a call makes one more read by key, and takes up to 0.5 s longer while that cannot be answered. While `a','b` is live, `delete(ids=["a", "b"])` is refused too, and needs a template.

## A partial closure that was not taken

A later review proposed that new collections refuse keys with quotes or backslashes. Those are honest keys: file paths, titles such as `men's coat`, and JSON lists used as compound keys, which even contain `","`.
They work with templates today, and a restore or an import of such rows makes a new collection. The rule would also leave the worse case as it is, in which the id was never stored.
