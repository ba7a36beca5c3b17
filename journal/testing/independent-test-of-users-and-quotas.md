# An independent test of users, roles and quotas

It ran on 4b8d1129 for about 40 minutes, on three cores, with every node as its own process. The cases are in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).

## Finds, worst first

| Bug | What happens | It takes |
|---|---|---|
| 2160 | A resent reset of a password undoes a later change, and a resent revocation a later grant | A broken connection |
| 2161 | A resent grant undoes a revocation that used another name, or makes a dropped user's namesake an admin | A broken connection |
| 2166 | Other users' revocations keep takedowns by filter, and long searches, from ever ending in the oldest collection | Plain use |
| 2162 | A user's truncate empties a collection in a database where she has no right | Plain use |
| 2163 | The first version of a grant widens one database to the cluster | Plain use |
| 2172 | After any revocation, a gateway without the store refuses takedowns, even a token's | One gateway loses the store |
| 2164, 2165 | A call that applied is called refused, for its rights or by a quota | A broken connection |
| 2167 | Revoking on one collection also revokes on another that once had its name | Plain use |
| 2168 | Creating a collection under a freed name shows a live collection's bans | Plain use |
| 2169 | Node's `hasCollection` says false when it is refused | An old password |
| 2170 | A large call's debt binds one gateway, and only for an idle minute | Plain use |
| 2171 | Java's iterators fail at a quota | Plain use |

Each case failed in 20 runs of 20, and each control passed in all 20, with five runs side by side and the cores taken away now and then. Those of 2172 had 10 runs.
The case of 2166 slows a scan with a failpoint. The bug was first seen without one, on 200,000 rows.

## Seen, and not filed

- **milvus-sdk-go 2.4 undid a confirmed takedown under a quota,** in two trials of two. Its write was refused once, then applied, lost its reply, and was resent with no mark of a retry. Without the first refusal the row stayed down, twice.
  [The guide to retries](../../docs/guide/retries.md) admits this limit, but a quota makes it ordinary, and the guide to quotas says that this SDK does not retry. The gateway knows the release, so it could refuse it with another code.
- In one process, pymilvus 2.5.18 and 2.6.2 served a client with a wrong password once another had logged in as that user. They seem to share the connection.
- LangChain's `search_by_metadata` returns no rows when it is refused.

## What held

- **Revocations under faults:** 29, in both layouts, while stream nodes were killed, nodes were paused, one gateway's store hung or failed, and the oldest collection was dropped. None of the 414 calls that followed a confirmed revocation was accepted.
- **Jobs beside steady revocations:** 450 appends applied once each. An iterator, a quick delete by filter, a backup, an export, a bulk import, a restore, a partition's drop, a change of model and a truncate all ended rightly.
- **Quotas with a lost reply and then a takedown:** the row stayed down with pymilvus 2.4.15, 2.5.18 and 3.0.5, Java, Node, Go SDK 2.6, the Go client and REST. No iterator ended short without an error.
- **Rights:** 23 REST routes with another database's collection, six releases of pymilvus, LangChain and LlamaIndex let nothing through.
- A user's takedowns went on for 45 s while the store hung or failed.

## Leads that there was no time for

- A revocation within a standby's lag is lost at a promotion, and neither `promote` nor `repeat-takedowns` seems to mention it.
- Shares were only read. A paced batch lasts longer, so it should meet bug 2166 sooner.
- `bans/list` and `bans/get` look the name up again after they are authorized, so a switch in between might show another collection's bans.
- The Java and Go SDKs were tried only with collections' quotas, and not as users. Resent grants were tried only with pymilvus 3.0.5.
- A revocation with a full store, users during a rolling upgrade, and a hanging store while the oldest collection is idle.
