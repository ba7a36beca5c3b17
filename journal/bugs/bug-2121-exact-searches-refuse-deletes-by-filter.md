# Bug 2121: An overload of exact searches refuses deletes by filter

State: open

Found by: an independent test of early elections, seals from node to node, pacing and refusals.

## How it showed

With no fault, exact searches arrived faster than the query nodes could answer them. Five of five deletes by a filter, and in another run nine of ten, were refused with "too many slow reads are already waiting on this query node". Deletes and bans by key succeeded.

Promise 13 says that deletes have capacity that nothing else can use.

## Cause

The gateway has a budget for deletes by filter, but a query node cannot tell [their scans](../../internal/api/ops/delete_filter.go) from other reads. They join [the one queue](../../internal/role/query/slow.go) of 512 slow reads, which exact searches keep full.
By reading, bans by filter, truncates and drops of partitions scan in the same way.

## Fix

None yet. The request could say that it is a takedown's, and the query node could keep a small queue for those.

## Tests

`test_an_overload_of_exact_searches_refuses_no_delete_by_filter`. Its control sends two searches a second.
