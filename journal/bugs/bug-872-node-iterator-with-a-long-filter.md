# Bug 872: The Node SDK's iterator skips rows silently if its filter has over 1 KiB

State: fixed

Found by: the work on [bug 571](bug-571-node-iterator-that-no-gateway-follows.md), of which it was a part.

## How it showed

Rows were inserted ahead of an iterator whose filter listed 1,000 keys. It ended with no error, and had skipped 100 of 500 rows.

## Cause

A gateway kept the filter of each iteration that it followed, so it followed none with a long one.

## Fix

Every page repeats the filter, so the gateway keeps only its length.

## Tests

`test_node_iterator_with_a_long_filter_under_inserts`.

## Cost

Counts with long filters now pay the extra scan of bug 162 too.
