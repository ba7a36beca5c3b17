# Bug 335: a stateless gateway gave up calls that its busy replicas would have answered

State: fixed

Found by: the promise check, in `stateless-catalog` 270314. The journal has the trials.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it showed

On starved cores, with no node down, counts, queries and writes failed with "a read replica has stopped answering".

## Cause

A call leaves its replica once a poll is 200 ms late and another replica looks fit. On busy nodes each replica is late in turn. A read was cancelled at every turn, so a slow one never ended.
A write was sent again each time, and an earlier copy's success was heard only after the last had failed. A read that had run for over 3 s was not tried again at all.

## Fix

A call [keeps one copy open](../../internal/cluster/replicaclient/attempts.go) at each replica that it has turned to, and takes the first success. Turning back sends nothing.
A read that is overtaken gets 3 s more to find a replica.

## Tests

`TestACallOutlastsReplicasThatAreEachLateInTurn`, in internal/cluster/replicaclient.

## Cost

A long read may run on several replicas at once, where the earlier copy used to be cancelled.
