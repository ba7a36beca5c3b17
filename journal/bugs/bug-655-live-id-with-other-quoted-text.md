# Bug 655: a live id with quotes can still name other rows

State: open

Found by: an independent test of the clients.

## How it showed

With the live keys `a`, `b` and `a', 'b`, pymilvus's delete of the third by `ids` was confirmed. It removed the first two and kept the third.
The same call for the live key `x'] or id != '' or id in ['y` emptied the collection.

## Likely cause

`joinsLiveKey` looks only for the SDK's own separator, `','`. It never asks whether the whole text between the outer quotes, or one piece of it that holds a quote, is a live key. See bug 223.

## Tests

`test_takedown_of_a_live_key_with_other_quoted_text`, which is expected to fail.
