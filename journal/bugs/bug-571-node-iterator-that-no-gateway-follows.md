# Bug 571: The Node SDK's iterator can skip rows silently if no gateway sees all of it

State: open

Found by: the work on [bug 162](bug-162-node-iterator-under-inserts.md), of which it is the rest.

## How it showed, and its cause

A gateway fails an iteration that would skip rows only if it has served the describe, the count and every page, and has kept them in memory. The skip is still silent in these cases:

- The gateway restarts, or the calls go to several gateways.
- The client counts with the same filter again before the first page, or runs two such iterators at once.
- The first page comes over a minute after the count, or the greatest key has over 1 KiB. A long filter was [bug 872](bug-872-node-iterator-with-a-long-filter.md).
- The gateway serves over 16,384 other counts and pages of Node iterators between two pages.

## Fix

A page whose reply was lost used to end the following too. The gateway now knows the resent call by its send time (`TestAnIterationIsFollowedWhenAPageIsResent`).

To a gateway that has not seen the count, an iterator's last page is the same bytes as a query by hand for `id > 20` with a limit. The first must fail if more rows follow, and the second must not.
So the first case needs the gateways to share and store every Node count and page, which was not tried. The second sends the same bytes as a program that must not fail, as bug 162 shows.

## Tests

`test_node_iterator_under_inserts_across_a_restart`, which is expected to fail.
