# Bug 58: a full disk ends any process that has the meta role, with all its other roles

State: not reached

## How it showed

A full disk ends any process that has the meta role, with all its other roles. It breaks P68 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

etcd's fatal log (meta/etcd.go:106).

## Fix

None yet.

## Tests

`test_node_survives_a_disk_that_another_program_keeps_full`, `test_full_disk_does_not_end_a_node_that_runs_etcd`, which are
expected to fail.

A later review also saw a meta node panic in etcd when it was started on a full disk. No test plays that case yet.
