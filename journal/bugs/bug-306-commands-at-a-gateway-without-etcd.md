# Bug 306: operators' commands found no gateway at one that had not reached etcd

State: fixed

Found by: CI, where `test_relisted_row_survives_a_rollback_that_was_undone` failed once. Its output was lost. It failed once in 40 repeats, as below.

## How it showed

Just after a cluster had restarted, and while both gateways were answering reads, `tidewater backup` said `there is no live gateway among 0 nodes`.
With etcd down, `tidewater ban` at a restarted gateway said so for as long as the outage lasted.

## Cause

A gateway serves from the object store and the logs, and needs no etcd. A command looks for its gateway in the asked node's list of members, which is empty until that node has read etcd.

## Fix

A node whose list is empty lists itself. A node of another role still knows of no gateway then, so give `--node` a gateway.

## Tests

`test_ban_at_a_gateway_that_has_not_reached_etcd`, in test/regression/test_machines.py. The test that found it is unchanged.
