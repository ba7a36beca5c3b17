# Bug 491: Inserts stop for seconds on a cluster that is short of processor time

State: open

Found by: an independent reading of the project's records (K42).

## How it showed, and its likely cause

`test_inserts_go_on_while_one_query_node_is_paused` failed twice (once a gap of 3.1 s), and again in later CI. **Applies here.**

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
