# Bug 807: A proxy's own resend of an insert undoes a takedown

State: fixed

Found by: an independent review, as part of K8.

## How it showed

A proxy forwarded an insert from pymilvus, and sent it again after the row's takedown. The row came back.
With a retry ID, it stays down.

## Cause

The client has seen no failure, so it answers the challenge as a new call does. An undated REST resend is not challenged at all, and equals the held request of [bug 40](bug-040-held-request-without-a-send-time.md).

## What failed

The proxy's copy has the first attempt's send time, so we tried naming each attempt by its client, send time and content. A shard applies one name once, whichever gateway sends it.
That passed the case, and lost listings. A client's clock may tick only every 15.6 ms, as Python's did on Windows. If it lists a row, sees it taken down and lists it again within one tick, it sends the same bytes as the proxy does.
With such a clock, 33 of 40 relistings were acknowledged and not stored. Without the change, none was.

## Fix

The copy is refused, which loses nothing. Each attempt that has a send time and no ID carries 32 bits of a hash of its client and that time, and the log records them beside the write's fingerprint.
A [leader](../../internal/role/stream/shard/copies.go) that meets both again answers with a verdict of its own, which the gateway reports as an unknown outcome and does not challenge.
That holds for inserts, upserts, edits and deletes, through any gateway. It needs cluster version 36.

A copy is refused only if it would do harm: a key has changed since the same content last applied, or it has auto IDs, appends or deletes by a filter. Otherwise it applies again, so threads that make one write in one millisecond still succeed.

Our first version let two copies through:

- A delete by filter that looks late was challenged before any shard was asked. It now asks first.
- Of several shards' refusals, the first or last was reported, and an ordinary one leads to a challenge. This one now outranks it. That was found by reading.

It also refused our own Go client, which on a quiet machine made two identical inserts with auto IDs within one millisecond, in three runs of six. A busy machine had hidden that.
That client now sends a nonce with each call, which goes into the hash. Eight concurrent callers of that client were not refused even without it, which we have not explained.

We did not put the hashes in the table of calls. It would have halved how far back that reaches, and so sent more retries to the durable record.
They have a table of their own, which no snapshot holds. It has at least a shard's last 56,000 such writes, less those that were sealed before the replica started. An older copy is judged by its age, as before.

A resend with no send time has the same bytes as a relisting at any speed. That is bug 40.

## Cost

| For a write with a send time and no retry ID | |
|---|---|
| Check and record, on a leader whose tables are full (`BenchmarkCopyCheck`, three runs on a busy Xeon) | 146, 156 and 179 ns, whatever the number of rows |
| Bytes | 4 or 5 in the request, and 9 in the log |
| Memory | Up to about 4 MB for each replica |
| Round trips | None, except one for a delete by filter that did not ask its shards before |

Other writes, and searches, pay nothing.
A client with a coarse clock that repeats a write within one tick, where the repeat matters, gets an error that says to make the call again.

## Tests

`test_proxy_resends_an_insert_by_itself`, `test_a_proxys_copy_of_a_write_undoes_nothing`, `TestTheGoClientWritesRowsWithAutoIDs` and `TestACopyOfAnAttemptIsRefusedOnlyIfItWouldDoHarm`.
