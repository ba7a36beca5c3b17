# Guarding callers that we do not know

The guard protected three SDKs by name, and [the Java SDK undid takedowns](../bugs/bug-283-retries-of-unlisted-sdks.md). Adding a fourth name would have left the fifth exposed, so the default had to change.

## What the two missing SDKs send

This is from the sources of milvus-sdk-java 2.6.22 and milvus-sdk-go 2.4.2. [The other clients](what-clients-send.md) have a table of their own.

| | Java | milvus-sdk-go |
|---|---|---|
| Resends after | The same errors as pymilvus | The same as the newer Go SDK, and code 8 |
| Sleeps | 10 ms, tripling to 3 s, for 75 attempts. `RetryConfig` can change that | 180 ms, tripling |
| Send time | Renewed | **None** |
| A retry is marked by | Nothing | `x-retry-attempty`, except after code 8 |
| Metadata that a call can set | `client_request_id`, with underscores | Any |
| Other | It cannot resend a delete by `ids`: it writes the filter into the request, and then rejects a request that has both | Its local time has a zone, so its identifier had no tag |

## Options

A retry has the same bytes as a new call. For a caller whose backoff is unknown, a conflict can only be applied or refused.

| Option | What is safe | What fails |
|---|---|---|
| Send everybody pymilvus's challenge | Less than it seems. By the judge's rules, an SDK that always sleeps 100 ms passes for new in the third round | Callers that do not resend |
| Refuse every conflict of every unknown caller | Every retry | Deleting and then inserting a key, for curl, bare stubs and our own released client. Also every write in the hour after a gap in the record, and every `create_collection` once the catalog has forgotten a drop |
| Do that only for callers that have called Connect | Every retry of an SDK that does | Nothing else, but an SDK that never calls Connect is exposed |
| **The same, and refuse any other gRPC caller's exact repeats** | That, and a lost reply for every gRPC caller | A stub that repeats itself on purpose, until it sends one header |

The third was built first. Review pointed out that nothing obliges an SDK to call Connect, which gave the fourth. A stub's retry whose first attempt never arrived can still follow a takedown,
unless gRPC's own retry policy made it, which marks it. That history is linearizable, since its caller is still waiting. REST is unchanged, because HTTP clients do not resend a POST.

An unknown SDK needed no new path. What is merely feared of a pymilvus call in the first step is simply kept for the third, so the conflict stands.

## What that forced

- **Retry IDs on every verb.** The error tells the caller to send one, but auto IDs and deletes by filter refused them. They now go into the call's fingerprint, as Node's send time does.
- **`tidewater-first-attempt`.** A retry ID costs a shard memory until it expires, and would have changed the fault tests' workload. A client that never resends can say just that.
- **Java's deletes by `ids`.** A challenge would end in the SDK's own "filter and ids can't be set at the same time". Letting them through was tempting, since such a delete is never resent.
  But the same text written as a filter is resent, and would erase a relisted row in silence. So a repeat of that text is refused, with an error that gives two ways out.

## What it costs

A bare stub's writes now pay what pymilvus's do: a dry run if they span shards, and a lookup once a shard has forgotten anything. The header or a retry ID spares both.
In `TestOrdinaryWorkSucceedsDirectlyAndBehindAProxy`, where most calls conflict on purpose, Java passes every challenge.
