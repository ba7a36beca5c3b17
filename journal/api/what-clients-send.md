# What clients send, and the guard that is built on it

The [first guard](../log/retries.md) guessed which calls looked suspicious. An independent review found some twenty that did not (bugs 21 to 40).
This page starts from what a server can know.

## What each client sends

This is from the sources of pymilvus 3.0.2 and 3.0.5, the Node SDK 3.0.6 and the Go SDK 2.6.2. The headers of both pymilvus versions were
also recorded by a stub server, and the two differ in nothing below but the last row.

| | pymilvus, synchronous | pymilvus, asynchronous | Node | Go SDK | Our Go client | REST |
|---|---|---|---|---|---|---|
| Resends after | Any gRPC error but seven (a timeout is one of them), and code 8 | The same, but **never a delete** | Most gRPC errors, but no timeout | `UNAVAILABLE`, `RESOURCE_EXHAUSTED` | A failure that may pass | Nothing |
| Sleeps | 10 ms, tripling to 3 s | The same | 20, 40, 80 ms | 180 ms, tripling | | |
| Gives up after | Its timeout, or 75 retries of any length | The same | 4 attempts | 6 attempts, or its deadline | Its deadline | |
| Send time | Renewed | Renewed | Kept | Renewed | Kept | None, unless the application sets it |
| Timeout sent | The whole, each time | The same | The whole, each time | What is left | | None |
| Identifier | New after `UNAVAILABLE` with `MilvusClient`; kept by the ORM | New after `UNAVAILABLE` | Kept; the first call may lack it | Kept | | None |
| A retry is marked by | **Nothing** | **Nothing** | Its old send time | `x-retry-attempty` | Its retry ID | |
| Other | No resend at all with `_async=True`, and none after code 8 with `retry_on_rate_limit=False` | Differs only in its user agent. 3.0.2 ignores a delete's Status | A retry does not end its stream | | | |

So a server can know this much.

- Node and our client name their calls, so these apply once at most.
- A Go retry is known to be one, but not how old its call is.
- Any pymilvus attempt may be a retry. Its connection says nothing, since a proxy has connections of its own. Only its next sleep tells.
- A send time dates an attempt, but a slow link looks like a slow clock until a round trip has been measured.
- An SDK's caller is still waiting if the SDK answers an error by sending the call again. Of any other caller a server sees only whether it hangs up.

## The guard

[Guarantees](../../docs/guarantees.md#resent-and-late-calls) has its four rules. A write takes up to three steps.

1. The gateway sends it with the worst that its metadata allows: how late the attempt may be, and how old its call. The leader applies it
   unless it would [undo something](../../internal/cluster/protocol/guard.go) in that time. A repeat whose keys are as it left them undoes nothing.
2. After a conflict the caller is [challenged](../../internal/api/milvus/challenge.go). One gateway, chosen by the client's identifier, keeps the
   record for all of them. If it cannot be reached, each keeps its own.
3. A call that has shown that it is new and alive is sent again, with only what is certain of its age. A takedown that came over 200 ms
   after it was sent still stops it.

The suspicion of new connections, of a client's last write and of writes after an overload is gone, as are the windows of 2 and 5 minutes.

We did not challenge every pymilvus write. That needs no memory in the log, but would send every bulk load several times, and fail
every call that cannot answer.

**The first version failed ordinary work.** With four threads that switched one row between two prices, or listed and took down the same rows, 23 of 2,400 calls failed.
One thread's first attempt took another's record, and the other then seemed to have lost an attempt. A record that has passed now serves once more, and
every attempt takes its record even if it applies at once. The same runs then had no failure.
On busy cores they did, so identical calls are now [counted together](../bugs/bug-032-identical-retries.md). That adds about 110 ms to each challenged pymilvus call in the table below.

## What it costs

`test_ordinary_work_with_threads_of_one_client` makes 3,000 honest calls with pymilvus 3.0.5 on a connection over 10 s old, and most conflict on purpose. It ran once on each
version, with the whole cluster and its client on three cores and the logs in memory. The proxy sends each attempt to the next gateway.

| | 624ed7e, direct | Now, direct | 624ed7e, proxy | Now, proxy |
|---|--:|--:|--:|--:|
| Calls that failed | 0 | 0 | 11 | 0 |
| Attempts that were sent back | 0 | 1,807 | 294 | 1,832 |
| Median of one thread's updates with new values | 2.4 ms | 5.8 ms | 5.9 ms | 8.2 ms |
| Median of one thread's relistings and takedowns | 4.4 ms | 17.8 ms | 6.6 ms | 22.0 ms |
| Longest call | 18 ms | 131 ms | 3,678 ms | 145 ms |

The asynchronous client's repeated takedowns failed at 624ed7e, and now succeed. We have no such comparison for Node, Go or REST.

- A pymilvus write that spans shards asks them all before any applies its part, which takes one more round of the log. So does a pymilvus delete by filter.
- Each pymilvus write makes one small call to another gateway, and waits for it only after a conflict or a failure.
- A replica has two more tables, of at most about 25 and 8 MB, and keeps all three for a day instead of 10 minutes. It records every inserted key. We did not measure what that does to throughput.
- On a shard that takes over 600,000 calls or deleted keys an hour, every pymilvus write with no timeout is challenged, and a Go retry may fail where it need not.
  The same holds for an hour after a restore, a bulk delete, or a restart of a shard that had over 4,096 of either. The [record of last writes](../log/record-of-last-writes.md) has since removed this cost.
- A Raft snapshot has a second list, of up to 60 KB, under a new format byte. Those of 624ed7e are read, and 624ed7e cannot read the new ones. Messages between nodes changed too.

## Runs of the promise check

Each ran once, for 50 to 70 s on three cores.

| Profile | Seed | Result |
|---|--:|---|
| `late` | 7201 | Failed. Every write that it named was a REST insert whose proxy stayed connected for 0.2 s, which is [bug 40](../bugs/bug-040-held-request-without-a-send-time.md) |
| `late`, without its held REST inserts | 7203 | Passed |
| `balancer` | 7201 | Passed |
| `retries` | 7202 | No wrong answer, but it could not judge times: its probes had a p99 of 1.55 s outside faults. The slow probes that we looked at, reads too, had been sent to a gateway whose packets were being dropped |
