# An independent review of security

Somebody who had written none of the code attacked a local cluster with TLS on, as a stranger and with each level of token. Every node was its own process, and
they shared three cores with an honest client, which had a write token. The attacker had a fourth core, and sent for 5 or 6 s as fast as it was read. The same person
made the fixes, and [a second review](#a-second-review-ordinary-work) tried to break them. [An earlier review](review-of-masks-and-callers.md) has other attacks.

## Floods

These are the honest client's slowest takedown and search, in seconds. With no attack they were 0.02 and 0.01. "Before" is one run of aa893e9. "After" is the worst of
up to four, and only the rows marked * were run with the final form of the fix of bug 153. A dash was not run.

| Token | Port | Attack, and its connections | Before | After | Bug |
|---|---|---|---|---|---|
| None | API | One ClientHello, replayed; 900 | 0.5, 0.6 | 0.24, 0.30 | [171](../bugs/bug-171-handshakes-from-strangers.md) |
| None | Between nodes | The same; 900 to each log node | **Failed**, 0.3 | 0.07, 0.03 | 171 |
| None | Status | The same; 250 to each log node | 0.4, 0.2 | 0.05, 0.03 | 171 |
| None | Both of etcd's | The same; 900 to each | 0.02, 0.01 | 0.02, 0.03 | |
| None | API | Bodies in chunks of one byte; 900 | 0.9, 5.5, and **one failed** | 0.37, 0.37 | 171 |
| None | Status | The same; 250 to each log node | - | 0.02, 0.01 | |
| None | API | TLS records of one byte; 900 | 0.14, 0.06 | 0.01, 0.01 | |
| None | Between nodes | Silence, while a gateway restarts; 3,500 to each | **Failed** for over 20 s | Served in 2 s | [172](../bugs/bug-172-idle-strangers-between-nodes.md) |
| Read | API | Calls that are reset at once; 900 * | **3.5, 4.4** | 0.33, 0.34 | [153](../bugs/bug-153-resets-from-many-connections.md) |
| Read | API | Searches that are reset at once; 900 | 0.1, **7.1** | 0.39, 0.31 | 153 |
| Read | API | `GetVersion`; 900 * | 0.8, 0.7 | 0.29, 0.30 | 153 |
| Read | API | A list of collections, over REST; 900 * | 0.4, **failed** | 0.64, 0.77 | 153 |
| Read | API | Searches; 900 * | 0.4, **failed** | 0.36, 1.17 | [174](../bugs/bug-174-one-token-shut-out-another.md) |
| Read | API | `CheckHealth`; 100 * | 1.6, 1.7 | 0.73, 0.73 | 153 |
| Read | API | `GetPersistentSegmentInfo`; 100 | 1.0, 0.9 | 0.44, 0.80 | |
| Read | API | `DescribeIndex`; 100 | - | 1.26, 1.26 | |
| Read | API | Deletes, which are denied, over gRPC and REST; 900 | - | 0.41, 0.34 | |
| Read | Status | `/metrics`; 250 to each log node | **3.8**, 0.4 | 0.05, 0.03 | [173](../bugs/bug-173-metrics-delayed-takedowns.md) |
| Read | Status | `/metrics`; 250 to the gateway | 0.9, 1.0 | 0.04, 0.03 | 173 |
| Read | Status | The console's overview, and its search; 250 | 0.4, 0.2 | 0.05, 0.05 | 173 |
| Write | API | `Flush`; 100 | 0.5, 0.8 | 0.42, 0.47 | |
| Write | API | `GetFlushState`, and `LoadCollection`; 100 | - | 0.92, 1.17 | |
| Admin | API | `ManualCompaction`; 100 | - | 0.66, 0.83 | |

The rows marked * leave out runs with the first form of that fix, in one of which the REST flood still delayed a takedown by 6 s. No node passed 530 MB.

Beside floods of searches from 8 and 100 connections, the honest search took 11 s or failed before, and 0.3 s after. The gateway answered roughly 2,000 and 1,100 of the flood's searches
a second before, and 3,400 and 1,500 after, in one run each of unequal length. On the status port, 600 connections with a read token closed that of an admin's long request, and no longer do (bug 174).

The test of bug 153 allows 2 s for a takedown and a search. In five runs on four cores, which the attacker shared, they took 0.66 to 0.77 s.

## New cases of earlier bugs

- **77.** Its test had stopped testing it: it uses a read token, which has been refused the call since bug 80. A new test sends 40,000 different tickets, and a `Flush` of 40,000
  names, with a write token. All 20 such calls are answered at once. On 624ed7e none was answered in 20 s.
- **78.** While large replies were read slowly, about 100 more connections left replies of 60 and 720 KB unread, to fill the reserve. Over 2,000 calls were refused, but the test of another
  token's searches passed, before and after the fix of bug 174. So only a unit test shows the need for that fix's share of a budget.
- **81.** 300,000 keys with one hash were inserted, sealed, fetched, half deleted, counted, compacted and loaded again. The slowest step but for the insert took 1.3 s, and with ordinary keys 1.2 s.
- **83 and 84.** On a cluster with three meta nodes, the certificate was renewed, a wildcard `api.pem` and a new token were added, and the nodes were restarted one at a time. The old token
  was then removed in the same way. A takedown took at most 0.43 s after each restart. The public name, the renewed host, `localhost`, `status` and `backup` all worked, and the old token was refused.
  A new operator's likely slips found [bug 159](../bugs/bug-159-renewal-replaced-the-authority.md), and the guide's advice on an external etcd found [bug 160](../bugs/bug-160-any-certificate-made-a-member.md).

## Not tried

- Floods of inserts or deletes, an admin's commands on the status port, and an external etcd.
- An attacker with more cores than the cluster. TLS records of one byte cost the attacker as much as the gateway, and with a token they are not limited.

## A second review: ordinary work

Somebody else then looked for honest work that these fixes refuse or delay. It found two faults, and both are fixed.

**Turns starved a busy connection (bug 153).** A Milvus client sends all its calls over one connection. One such client made 1,000 calls a second, of which 50 were takedowns. Beside it,
1,000 clients each searched one call at a time, which saturated a gateway that had one core. They all counted as busy, so its turn was a single call, and it fell ever further behind.

| Build | Takedowns of 250 that timed out after 8 s | The slowest |
|---|---|---|
| aa893e9, one run | 0 | 0.38 s |
| 7451a5a, two runs | 243 and 229 | |
| Now, three runs | 0 | 0.32 to 0.51 s |

A connection that waits for its client no longer counts as busy. A real flood from hundreds of connections still shortens every turn, including those of an honest busy connection.

**A disk that refused writes could stop etcd for good (bug 175).** With a limit on the size of files, which stood for a quota, the disk reported free space. Every start failed and was counted, four in 2.5 s.
A start on a disk with no inodes left was counted too. The member now tests its folder first. In both cases it failed once, waited, and came back by itself when the limit was lifted.

These held.

- A peer that is silent or slow cannot hold a port's turn for handshakes, since that is given up at every read and write.
- 2,000 clients connected at once to a gateway with one core in 1.4 to 1.7 s, and in 2.0 s before. Up to 7 of them lost their first call, and 2 did before. While the gateway was saturated, 500 took 2.0 to 2.6 s, and 0.8 s before.
- 1,000 nodes' transports, in one process, dialled a node with two cores. All connected in 0.9 s, and in 0.5 s before. With its cores busy, that was 1.6 s and 0.8 s. Those certificates were made by 624ed7e.
  With RSA certificates from an authority made by `openssl`, it was 2.9 s and 1.3 s, and 592 attempts failed and were repeated. Each figure is from one run.
- The fault scenarios `one-of-each` and `rolling-restart` passed with `-tls` on two cores, as did `test/operations`. Those runs were before these two fixes, and the scenarios passed again after them, on four cores.
- With the fixes, in five runs each on four cores, the test of bug 153 measured 0.64 to 0.92 s of its 2 s, and that of bug 172 measured 1.0 to 1.2 s of its 20 s.
- On two cores, the test of bug 153 measured 0.91 to 1.15 s in three runs.
- On a cluster with RSA certificates and 500 more tokens, 200 connections asked a node for its metrics without a pause. Another scrape took 2.1 s, and `tidewater status` 0.05 s.

The tokens' shares and the checks in `tidewater certs` were only read.
