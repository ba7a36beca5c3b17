# Bug 494: A cut-off gateway with only idle collections stays ready, and commands find no gateway without etcd

State: open

Found by: an independent reading of the project's records (K25).

## How it showed, and its likely cause

A cut-off gateway with only idle collections stays ready until its next call. Commands at a non-gateway find no gateway without etcd. An iterator fails if the only gateway is paused.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
