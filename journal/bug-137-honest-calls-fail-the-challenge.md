# Bug 137: new pymilvus writes fail the challenge, even for fresh keys

State: open

## How it showed

[The rebuilt guard](what-clients-send.md) caused most of this. An independent review deleted 230,000 keys from a shard in one call, and then wrote other keys with no timeout, on two cores.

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

A call with no timeout is challenged for an hour after a shard forgets a delete, or forgets both calls and inserts. A shard forgets after a large delete, a restore, an upgrade from 624ed7e, or a restart if it had over 4,096 calls
in that hour. It does so all the time above about 170 calls or deleted keys a second. A call with `_async=True` never answers a challenge, and one that takes over 1.6 s to encode its rows again answers too late.

## Fix

None, and none was tried in code. Once the shard has forgotten, such a call looks exactly like the retry of an insert whose takedown was forgotten. The review weighed two changes.

- An hour could become five minutes, which a shard remembers at 2,000 deletes a second. That spares busy shards, but not the minutes after a restart, and it widens [bug 138](bug-138-retry-older-than-assumed.md), in which a takedown is undone.
- A compact summary of what was dropped would only move the limit, and no snapshot could hold it. A full fix needs a durable record of deleted keys and calls.

The failure is reported, and a [retry ID](../docs/compatibility.md#retry-ids) avoids it. The error now says so. A timeout shortens the hour to that timeout and 15 s.

## Tests

`test_first_writes_of_a_caller_that_cannot_be_challenged` is expected to fail.

## Cost

None.
