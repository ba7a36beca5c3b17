# Bug 570: An id with quotes that is not live can name other rows

State: open

Found by: the work on [bug 223](bug-223-key-that-looks-like-a-filter.md), of which it is the rest.

## How it showed

The SDKs paste ids into a filter without escaping them. With only the keys `a` and `b`, `delete(ids=["a','b"])` removes both.
So does that call for a live key, if the gateway cannot read it within 0.5 s or the list's runs exceed 8 MiB. Node's `delete({ids: []})` removes a row whose key is the empty string.

An iterator's last key is pasted too. If it has quotes and is deleted before the next page, that page can skip rows, unless the gateway knew the earlier page for an iterator's. pymilvus 2.4.15 does not mark the pages with which it skips an `offset`.

## Fix

None is possible for a key that is not live. These two histories have the same rows, `a` and `b`, and send the same bytes, `id in ['a','b']`.

| | Call | What is right |
|---|---|---|
| A | `delete(ids=["a", "b"])` | Both rows go |
| B | `delete(ids=["a','b"])` | Both rows stay |

A is the commonest takedown there is, so it cannot be refused. The same holds for an id with backslashes that is not live: `a\\b` as an id, and a filter that properly escapes the live key `a\b`, are the same bytes.

## Tests

`test_takedown_of_an_absent_key_that_looks_like_two`, which is expected to fail.
