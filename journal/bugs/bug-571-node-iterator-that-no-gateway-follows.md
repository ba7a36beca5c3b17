# Bug 571: The Node SDK's iterator can skip rows silently if no gateway sees all of it

State: open

Found by: the work on [bug 162](bug-162-node-iterator-under-inserts.md), of which it is the rest.

## How it showed, and its cause

A gateway fails an iteration that would skip rows only if it has served the describe, the count and every page, and has kept them in memory. The skip is still silent in these cases:

- The gateway restarts, the calls go to several gateways, or a reply is lost and the page is asked for again.
- The client counts with the same filter again before the first page, or runs two such iterators at once.
- The first page comes over a minute after the count, or the filter or the greatest key has over 1 KiB.
- The gateway serves over 16,384 other counts and pages of Node iterators between two pages.

## Fix

None was tried. The first case needs the gateways to share and store every iteration. The second sends the same bytes as a program that must not fail.

## Tests

`test_node_iterator_under_inserts_across_a_restart`, which is expected to fail.
