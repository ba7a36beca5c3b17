# One layer for every operation, with users and roles

## The problem

Any write token could empty any database, and there was no one place to put a finer rule. What an operation needs lay in four lists: levels, budgets and
REST routes in `api/milvus`, and audited routes in `api/admin`. A method missing from the list of levels silently took `admin`. A call's database and its mark for the
audit log travelled in context values. `deleteRows` had 110 lines, which mixed Java's quirks with bans, restores and forwarding.

## The layer

`api/ops` has the typed `Call`, one table of rules, the account with the budgets, and `Layer.Admit` and `Layer.Run`. gRPC, REST and the status port all pass it.
Registering a route that has no rule panics. Writes and deletes are methods of `ops.Collection`, the resolved definition.

| Option | Verdict |
|---|---|
| Pass the call to every function as an argument | Not built. It changes some 200 signatures, and the gateway below takes a context anyway |
| Make the call the context, embedded in the gRPC stream's record | Chosen. It adds no allocation |
| Move the retry steps and challenges into the layer | Not built. They are nothing but SDK inference, so they stay at the edge, and the layer gets their result as a guard |

| `BenchmarkOverTheWire`, 3,000 calls, one run each, without security | Before | After the typed call | With users and roles |
|---|--:|--:|--:|
| Search, allocations | 131 | 131 | 131 |
| Search, bytes | 11,208 | 11,336 | 11,335 |
| Insert of 10 rows, allocations | 142 | 142 | 142 |

These include the client. **No time was measured:** the machine's load was over 100, and the search took 159, 225 and 50 µs in these three runs, and the insert 199, 196 and 67.
That benchmark's stub does not batch searches. The batched path gained no allocation by reading, and was not counted.

Three things changed on purpose. A malformed request with a bad reason now reports the request. The database `default` in the body of the Go client's ban now outranks a `dbname` header, as in every other call.
And a delete that a REST read or insert sets off is attributed to the cluster, as one over gRPC always was.

## Binding a revocation

A gateway's catalog can be stale for any length of time.

| Option | Verdict |
|---|---|
| Tell every gateway, and wait for each | A dead gateway looks like a paused one, and the list of gateways may itself be stale |
| Raise and fence the epoch of every affected collection | It wakes every idle collection, needs all their shards, and misses reads at Eventually |
| A lease renewed from the object store | The first design. Users' searches and takedowns would stop 1.5 s into an outage of the store |
| That lease, renewed from the store or from the logs of one witness collection | Chosen |

Only the last was built. A revocation raises the oldest collection's epoch, fences it, and then waits 1.56 s. A gateway admits a user only if a confirmation began at most 1.5 s before the call arrived.
Counting from the start of the confirmation makes a slow store safe, and counting to the call's arrival lets the call go on when that answers.

It costs this. Each revocation disturbs the oldest collection as an alteration does, and fails as unknown while one of its shards has no majority. If the store hangs while that collection is idle,
a user's call can wait 5 s for the store before the logs are asked. Grants raise no epoch: a gateway reads the store again before it refuses, at most 20 times a second.

## Other choices

- A grant holds an ID. It also keeps the name by which it was made. Otherwise "revoke on `shop`" would succeed and remove nothing after that alias had been switched.
- Aliases need a grant on the whole database. A name brings its earlier holders' bans and takedowns, and the gateway changes it with no hook that sees the collection.
- The change feed shows rows that have since been taken down, so it has a privilege of its own, which `CollectionReadOnly` lacks.
- Setting `tidewater.forward_takedowns_to` needs `Delete` on the successor.
- Bcrypt runs once for each user and gateway. All of a search's checks then allocate nothing, which a test pins, and took 2.2 µs on the overloaded machine, against about 1,200 for a query.
  The time of a refusal shows whether a user's name exists.

## What went wrong

- **Every first login over gRPC hung.** The server stops reading an anonymous connection at a call's headers, and had always known a token by then. Bcrypt cannot run on the reader, so the handler waited for a request that was never read.
  No unit test used a socket, and the first cluster case showed it. `Stream.Authenticate` now wakes the reader.
- The wait for a confirmation spun for ever under a fake clock, where a read can begin at the very instant of the call.

## What was run

All of this ran on four cores that other work shared. The whole of CI has not run on these changes, and nothing ran with the race detector.

| Tests | Result |
|---|---|
| Go: `api/ops`, `api/milvus`, `api/admin`, `node`; staticcheck | Passed. They try every RPC and REST route with every single privilege, on five scopes |
| Go: `net/auth`, `net/rpcserver`, `storage/catalog` | Passed |
| The lease's test, with the wait 120 ms shorter | Failed, as it should |
| `test_users.py`: pymilvus, REST, Node, Java, and a paused gateway with no store in both layouts | 24 runs of 24 passed. The refusal in a cluster without security was then moved, and one more run passed |
| `test_audit*.py` but for the evidence, `test_certificates.py`, five cases of resent deletes and drops, `TestDeleteByFilter*`, `TestReplayingTheFeedGivesTheRows` | Passed. So did `test_bans.py`, before users and roles |
| `test/security` | Cut off once by a limit of 150 s, beside two other clusters. It then passed in 72 s |
| `test_every_client.py`, for Java, Node and REST | **Failed once in its set-up,** and passed the five runs after that |

In that failure a delete by filter, whose reply the test withholds, had not applied after 10 s. **No takedown was lost: the test had swallowed a challenge.**
A delete by filter that arrives over 20 ms later than its client's usual is sent back unapplied, and its SDK resends it. The test's relay withheld that reply too, so the call stayed pending and was never acknowledged.

| Trial, with Java | With the layer | ca3a802a, which has none |
|---|---|---|
| The relay holds the request for 60 ms | The same failure, with the same keys. The withheld reply is the challenge | The same |
| No delay, on one core beside six busy loops | The same failure, and a withheld challenge | The same |

Node and REST passed the first trial. The first guess, a stalled gateway, had the right reply and the wrong cause: pausing the gateways had not reproduced it.
The relay now passes on a reply that ends a call without a message, and withholds any other. With every write held for 60 ms, Java, Node, REST, pymilvus and Go then pass.
The old and new deletes were compared line by line again, and `test/sdk` has since passed on the layer.

## Milvus's own tests of users and roles

We ran those of v2.6.22, for pymilvus and for REST, against a secured cluster behind a relay that added TLS, with an `admin` token and a user named root.
A first try as root alone lost its rights half way, since one test drops that user and expects to be refused.

| Of 166 cases | |
|---|--:|
| Passed. Eight of them needed "permission denied" to count as "permission deny", and four the privilege `All`, which we then added | 100 |
| Refused as expected, in other words | 36 |
| Need privilege groups, or descriptions of users and roles | 16 |
| Differ as [the guide](../../docs/operate/users.md#differences-from-milvus) says | 6 |
| Counted users that earlier failures had left behind | 1 |
| Skipped by the suite | 7 |

Only the cases that had failed were run again after `All` was added.

## What remains

- The layer blocks, so it has [a simulation of its own](../../internal/lab/sim/operations_test.go), which catches four planted bugs. That has the lease and the quotas, but no logs, and so neither the witness nor the writes and deletes.
- Below the layer, the gateway still takes a write's name, caller and cause from context values. The call's age is in the edge's `writeCall`, not in `Call`. The edge also enters the limiter.
- Inserts with auto IDs, plain bans, the loop that decodes a write again, reads and changes of the catalog are authorized by the layer, but their code is still in `api/milvus`. The operators' imports call the gateway directly.
- The console has one rule for all its pages, and takes no users.
- A late grant is stopped by a later revocation of the same words, as a late create is by a drop. No test covers that. A late revocation or reset of a password is not stopped.
- [An independent review](../reviews/review-of-the-feed-and-roles.md) has tried to get round the roles and the [quotas](quotas-and-shares.md). None has tried the shares.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### Differences from Milvus

- There is no `root` user. A refusal has the code 1400 in its `Status`, and no gRPC error. Errors have other words, such as "permission denied" for "permission deny".
- A collection or a database must exist before it is granted on, and its grants end with it.
- Privilege groups of your own, the backup of roles, descriptions of users and roles over REST, privileges over one user, and the privileges of features that Tidewater lacks are refused.
- `IndexDetail`, `GetLoadState`, `GetLoadingProgress`, `GetFlushState`, `ListAliases` and `DescribeAlias` all mean `DescribeCollection`. Asking for the state of a flush takes `Flush`.
- `All` gives what holds where it is granted, so on one database it gives no power over users. `UpdateUser` and the like must be granted on database `*`.
- A name may have `@`. To take a role from a user who does not exist is refused.
- With `ManageOwnership` or an `admin` token, the old password may be left empty. To drop a role that does not exist succeeds.
