# Bug 557: Node's query iterator with an offset skips rows if the keys are strings

State: fixed

Found by: an independent test of the clients.

## How it showed

Of the keys k0 to k9, with an offset and a batch of 2, it gave k2, k3, k6 and k7, and no error.

## Cause

The SDK sends the offset with every page, and `checkUnmarkedPage` lets it through for string keys. See bug 468.

## Fix

With string keys, the second page is refused: it has a bound other than the empty string, and an offset. The first page is right, and looks like a common query by hand.

## Tests

`test_node_query_iterator_with_an_offset_and_string_keys`.

## Cost

A Node query by hand with `id > 'k3'` and an offset needs parentheses.
