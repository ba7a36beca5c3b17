# Bug 1082: the Node SDK's query iterator left out the lowest keys

State: fixed

Found by: a reading of the SDK. It was long listed beside [bug 571](bug-571-node-iterator-that-no-gateway-follows.md), with no number.

## How it showed

`queryIterator` never returned a row whose key is the empty string or one of the two lowest 64-bit integers, and gave no error.

## Cause

Its first page asks for the keys above `''` or -9223372036854775807.

## Fix

Such a page from Node is refused while a row that it leaves out is live and passes the caller's filter, as pymilvus's is (bug 830). It needs no memory of the iteration.
Returning the row would give a wrong answer to the same filter written by hand. That filter is served if it is in parentheses.

## Tests

`test_node_iterator_leaves_out_no_lowest_key`.

## Cost

One read by key for each iteration.
