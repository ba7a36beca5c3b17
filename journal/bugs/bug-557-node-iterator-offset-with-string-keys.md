# Bug 557: Node's query iterator with an offset skips rows if the keys are strings

State: open

Found by: an independent test of the clients.

## How it showed

Of the keys k0 to k9, with an offset and a batch of 2, it gave k2, k3, k6 and k7, and no error.

## Likely cause

The SDK sends the offset with every page, and `checkUnmarkedPage` lets it through for string keys. See bug 468.

## Tests

`test_node_query_iterator_with_an_offset_and_string_keys`.
