# Bug 223: an id that an SDK does not escape can name other rows

State: open

Found by: an independent tester of the clients.

## How it showed

With the keys `a`, `b` and `a','b`, pymilvus's `delete(ids=["a','b"])` removed the first two and kept the third.

## Cause

The SDKs put quotes round each id and do not escape it, so an id can end its string and go on as part of the filter.

## Fix

None is possible in the server. These two histories have the same rows, `a` and `b`, and send the same bytes, `id in ['a','b']`.

| | Call | What is right |
|---|---|---|
| A | `delete(ids=["a", "b"])` | Both rows go |
| B | `delete(ids=["a','b"])` | Both rows stay |

A is the commonest takedown there is, so it cannot be refused. The same holds for an id with backslashes that is not live: `a\\b` as an id, and a filter that properly escapes the live key `a\b`, are the same bytes.

Two partial measures were weighed. The check of [bug 222](bug-222-takedown-of-a-key-with-a-backslash.md) could look for a live key among all the runs of adjacent ids. Every takedown of several string keys would then
need the query nodes, and a lookup for each run. Refusing to store keys with quotes would refuse rows that are valid today. Neither helps B, whose key was never stored.

The caller can avoid it by giving the ids in a template: `filter="id in {ids}", filter_params={"ids": ids}`. Tidewater's own client does so.

## Tests

`test_takedown_of_a_key_that_looks_like_two`, which is expected to fail.

## Cost

None.

## Review

An independent tester found that the argument holds only if the key that the caller meant is not live. A live one could be detected, at least in collections that have stored a key with a quote. That has not been tried.
The tester also found that Node's `delete({ids: []})` sends `id in [""]`, and so removes a row whose key is the empty string.

## A partial closure that was not taken

A later review proposed that new collections refuse keys with quotes or backslashes. Those are honest keys: file paths, titles such as `men's coat`, and JSON lists used as compound keys, which even contain `","`.
They work with templates today, and a restore or an import of such rows makes a new collection. The rule would also leave the worse case as it is, in which the id was never stored.
