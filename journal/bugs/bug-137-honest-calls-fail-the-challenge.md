# Bug 137: new pymilvus writes fail the challenge, even for fresh keys

State: fixed

Found by: the independent [review of the retry guard](../reviews/review-of-the-retry-guard.md).

## How it showed

[The rebuilt guard](../api/what-clients-send.md) caused most of this. An independent review deleted 230,000 keys from a shard in one call, and then wrote other keys with no timeout, on two cores.

| New call | Result |
|---|---|
| Small inserts and takedowns by `MilvusClient`, and by `AsyncMilvusClient` 3.0.2 and 3.0.5 | Succeeded. Each insert was sent twice |
| A takedown with `_async=True` | Succeeded |
| An insert with `_async=True` | **Failed** |
| LangChain's insert of 1,000 texts, and a takedown | Succeeded, with three attempts sent back |
| An insert of 19,000 rows of 768 dimensions | Succeeded at its sixth attempt, after 10 s |
| Eight threads, each with 4,000 such rows | **Three failed** |

In another run one insert of 100,000 small rows **failed**, after a delete of 40,000 other keys and a restart of the log's replicas.

Identical calls from several threads fail for another reason, which is [bug 148](bug-148-identical-calls-from-several-threads.md).

## Cause

A shard that forgot a delete, or both calls and inserts, kept one low-water mark for all its keys, and challenged every call with no timeout for an hour. It forgot after a large delete,
a restore or a restart, and all the time above about 170 calls or deleted keys a second. A call with `_async=True` never answers a challenge, and one that takes over 1.6 s to encode its rows again answers too late.

## Fix

The leader looks up what it has forgotten in a durable [record of last writes](../log/record-of-last-writes.md). A write is challenged only for its own keys or its own call.
That page lists [what remains](../log/record-of-last-writes.md#what-remains): a call that does conflict and cannot answer, and the times when the record is incomplete, such as the hour after an upgrade.

## Tests

`test_first_writes_of_a_caller_that_cannot_be_challenged`, `test_only_keys_that_were_taken_down_are_challenged`, `TestWhatTheTablesHaveForgottenIsStillKnownKeyByKey`,
`TestAWriteThatRacesABulkDeleteOfOtherKeysApplies`, `TestALookupThatHangsLeavesTheLowWaterMarkToDecide`, and the tests of `internal/storage/lastwrite`.

## Cost

[Space that only grows, and digests that are never erased](../log/record-of-last-writes.md#what-it-costs). The store has two new kinds of object. Speed was not measured.

## Review

See the [independent review](../log/record-of-last-writes.md#review) of this fix.
