# Bug 348: a read gave up on a new collection whose logs were slow to start

State: fixed

Found by: the fuzzer in CI (seed 263171568), while other work made each sync take about 200 ms.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it showed

A read of a collection that an import had just created was refused after 3 s, with no fault. No answer was wrong.

## Cause

A read waits for as long as two failovers take, and a new log needs many more syncs than a failover. [Bug 328](bug-328-restore-before-its-logs-are-up.md) was the same, but its fix covered only restores.

## Fix

In a collection's first 15 s, a read goes on waiting for a shard that has never fed it. Stateless gateways were not tried.

## Tests

`test_a_read_waits_for_new_logs`.
