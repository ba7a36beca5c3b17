# Bug 547: a conditional delete by filter is acknowledged with half its rows left

State: fixed

Found by: an independent test of the core.

## How it showed

A delete by filter with `if_unchanged_since` had several pages. Its first had reached some shards when another client created a partition. It succeeded, and 288 of 600 rows still showed, in 3 of 3 runs. With integer keys, 19,989 of 40,000 did in 1 of 3. The case passes on 9c5d3a5.

Promises broken: P46, P15, P201.

## Cause

It came with the fix of bug 401. `attempt.identify` gives the unfinished write's identity to every later write of the call. The shards that had applied the first page take each further page for a copy of it.

## Fix

As for bug 541, the page is finished. Only a call's rows, which are a single write, now keep their identity across a change.

## Cost

None.

## Tests

`test_a_conditional_delete_by_filter_survives_a_change_of_definition`.
