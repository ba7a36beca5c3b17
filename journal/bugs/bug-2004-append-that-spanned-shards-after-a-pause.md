# Bug 2004: A REST append that spanned shards failed as a repeat of itself after a pause

State: fixed

Found by: `test_steady_writers_through_changes`, while cores were taken away. It was another cause behind [bug 2000](bug-2000-a-gateways-stall-lost-a-challenges-count.md)'s symptom.

## How it showed

One client appended to the same eight rows in a loop. After a pause of its gateway, a call ended with "outcome unknown", and had applied on one shard of two.

## Cause

The call seemed late, and was dated to about the time of the client's previous write. Each message turns that date into log time by its own transit, so the dry run found no conflict, and then one shard did.
The gateway saw that the caller was still waiting, and sent the write again under a new name. The shard that had applied its part took that for a repeat.
We first suspected the dry run's timeout, but the trace showed that it had been answered in time.

## Fix

A call that seems late [keeps its name](../../internal/api/milvus/retry.go) when the same attempt is tried again, so a shard that has applied its part says so. pymilvus's calls already did.

## Tests

`TestAnUnchallengedCallFinishesItsPartialWriteUnderTheSameName`.

## Cost

None.
