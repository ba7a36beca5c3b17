# Bug 655: a live id with quotes can still name other rows

State: fixed

Found by: an independent test of the clients.

## How it showed

With the live keys `a`, `b` and `a', 'b`, pymilvus's delete of the third by `ids` was confirmed. It removed the first two and kept the third.
The same call for the live key `x'] or id != '' or id in ['y` emptied the collection.

## Cause

`joinsLiveKey` looks only for the SDK's own separator, `','`. It never asks whether the whole text between the outer quotes, or one piece of it that holds a quote, is a live key. See bug 223.

## Fix

Every stretch of the list that could be one pasted id, and has a quote in it, is looked up. That includes a single piece, and ids that end with part of the separator.
A list by hand with spaces, such as `id in ['a', 'b']`, now costs that read too if it is short enough to be a key. A key that is not live, or cannot be read, is [bug 570](bug-570-absent-id-that-looks-like-a-filter.md).

## Tests

`test_takedown_of_a_live_key_with_other_quoted_text`.
