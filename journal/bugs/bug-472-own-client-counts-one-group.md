# Bug 472: the Go client's Count and Query were wrong with a Group

State: fixed

Found by: an independent test of the clients.

## How it showed

With a grouped search's options, `Count` gave 2 of 6 and `Query` no rows.

## Cause

The client sent the grouping with any read, and the gateway answered with facets.

## Fix

Only searches send it. A `Query` whose reply has no keys fails.

## Tests

`test_C18_own_client_counts_with_the_options_of_a_grouped_search`.

## Cost

None.
