# Bug 468: Node's ordered query iterator repeated and skipped rows

State: fixed

Found by: an independent test of the clients.

## How it showed

Of the keys 0 to 9 it gave 7, 4, 1, 7, 4, 8 and 9.

## Cause

It pages by the last row's key whatever the order, and does not mark its pages, so the refusal of ordered iterators missed it. It also sends any offset with every page.

## Fix

A Node query with the first page's filter is refused if it has an order other than the key's or, with integer keys, an offset. With string keys an offset is still let through, since `id > ''` is a common filter by hand.

## Tests

`test_C12_node_query_iterator_with_an_order`.

## Cost

The same filter by hand needs parentheses.
