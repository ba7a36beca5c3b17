# A new user's trial of the release

A reviewer who wrote none of the code installed d9e69aa3 outside the checkout, and followed the README and the manual.
The cluster was three nodes with every role, on loopback and three shared cores, with TLS, and with MinIO 2025-01-20 as its store.
The program from `go install` ran the single node. The archive's ran everything else.

## What held

| Tried | Result |
|---|---|
| `make release` | Four archives and their checksums |
| `go install …/cmd/tidewater@COMMIT`, through a local git URL | It builds, and `--version` names the commit, as an archive's does |
| The README's Python, started together with `tidewater node`, and then the marketplace example | The first call was served, and the README's answers came |
| The demo | 36 s, with every check met |
| `check-store` | MinIO passed seven times of seven. Wrong or missing keys gave the store's own reason |
| Adding and removing a named token, and renewing the certificate | Each was in force 2.5 s later, with no restart |
| A delete by pymilvus, one over REST, and a ban | `tidewater audit` gave each one's caller, reason and time. `audit-log --rejected` had all three refused calls |
| Importing 300,000 rows of Parquet, a backup to S3 and a restore | Each showed its progress. The restore left out the two rows deleted and the one banned since the backup |
| A rolling restart onto 3d286ceb, under pymilvus's load | No inserted row was missed, and no deleted one shown. But see the first fault below |
| The log of slow queries, and the console's six pages in Chromium | All readable. Markup in a title stayed text, and filters had no values |

## What broke, and was fixed

- **Every SIGTERM failed the gateway's calls in flight** ([bug 358](../bugs/bug-358-calls-in-flight-at-a-stop.md)). Nor did the manual say that a stock SDK needs a load balancer to get through an upgrade.
- At 1,280 pixels, the console pushed a node's problems and a shard's backlog out of sight. They now wrap. This was checked by eye.
- A log replica's lines of JSON had the key `shard` twice, with different values. The second is now `log`.
- An archive lacked the journal, ARCHITECTURE.md and CONTRIBUTING.md, to which its manual links. Its links to source files still lead nowhere.
- The manual did not say how to install an archive, that Compose needs a checkout, or that a misspelt bucket is created.

## What was left

- After a restart, stream nodes reported `slow_node` for ten seconds or so, once all three together, and the console turned red. The cause was not found. The guide to upgrades mentions it.
- Three of five slow searches, all with the filter `id == ?`, had nearly all their 21 to 26 ms under "rest of the read", which explains little.
- The console shows an operator's request as raw JSON, with numbers for types.
- An archive that is built in a linked git worktree says `commit unknown`, since Go records none there. Its version still has the hash, unless the commit is tagged.
- The README's first screen did not say how to install the program or start one node, and capacity.md had four commit hashes. Both were reported to their authors.

## Tests that were read

| Test | What it shows |
|---|---|
| The chart | It starts the rendered arguments as processes, with TLS, and checks the probes before and after there is a cluster |
| The rolling upgrade | Upgrade, rollback and finalising under load, against a build whose messages and files are shown to differ. It uses only the Go client, which hid bug 358 |
| IAM roles | Three kinds of role against a mock on loopback, with renewal, and no request for a role unless the URL asks |
| Traces | An OTLP receiver gets a span for an injected delay, under the right stage, and with no filter's values |
| The dashboard | A real Prometheus must draw a line for each query, and evaluate each alert |

## The earlier mismatches with outside systems

Only the first row was tried. The others were checked by reading the code, the names of its tests, or the manual.

| Mismatch | Now |
|---|---|
| `check-store` rejected MinIO | Mended |
| It passed a store that ignores digests | Mended |
| `RequestTimeout` and `ExpiredToken`, back-off after `SlowDown`, and a multipart upload's conflict | All three mended |
| No IAM roles | Mended |
| Java's retries, and its pasted keys | Mended, but for ids that look like several, which no server can tell (bug 223) |
| etcd's keys had to fit one reply | Mended (bug 277) |
| `page_retain_order` was ignored | Mended |
| Google's and Azure's stores, and an outside etcd's compaction | The guide warns of both |

## Not tried

Running the archives for macOS and arm64; Docker, Compose, systemd, Kubernetes and Grafana; Amazon's S3; version 3 of the Go and Java SDKs; `make test` on a fresh machine;
and waiting until the audit log says that a row is erased. The manual was searched for hashes and past runs, but not for every repeated figure.
