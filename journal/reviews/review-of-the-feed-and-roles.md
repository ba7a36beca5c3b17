# A review of the change feed, roles, versioned deletes and searches by keyword

The reviewer wrote none of this code, and used it as a client would, on local clusters whose cores other work kept saturated. The models below were scripts for this review, and are not in the repository.

## Finds

| Bug | What | Found by |
|---|---|---|
| [1740](../bugs/bug-1740-forwarding-shows-another-collections-rows.md) | Forwarding showed a user another collection's rows and bans | Reading, then a cluster |
| [1741](../bugs/bug-1741-a-name-carries-bans-past-a-grant.md) | A switch of an alias let a user lift another collection's bans | The same |
| [1742](../bugs/bug-1742-feed-page-ignores-defaults.md) | A page of the feed could take gigabytes | The same |
| [1743](../bugs/bug-1743-a-copy-takes-the-originals-cursor.md) | A copy in another cluster accepted its original's cursor | The same |
| [1744](../bugs/bug-1744-no-dense-vector-stops-a-delete-by-filter.md) | With no dense vector, deletes by filter could panic | The model of searches |
| [1745](../bugs/bug-1745-a-forwarded-replay-undoes-a-takedown.md) | A forwarded replay let an event undo a takedown | The model of events |
| [1746](../bugs/bug-1746-a-dropped-holders-versions-are-lost.md) | A dropped collection's versions did not follow its name | A scenario |
| [1747](../bugs/bug-1747-a-promotion-loses-a-moved-names-bans.md) | A promotion lost the bans of a name that had just moved | Reading, then a cluster |

Six of the eight lie between two collections. Each feature was right for the collection that a call names.

## What held

**The feed.** Two writers made inserts, edits, conditional writes and deletes through an alias, with rows that expire. Meanwhile came bans, lifts, copied bans, dropped partitions, a truncate, a rename, a new field,
a release, compaction, an export, an import, a restore, kills of four roles and a paused coordinator. A consumer read pages of 1 to 200 changes from both gateways, and sometimes stopped within one.
Its rows equalled the collection's, in every field. A second consumer got the same sequence, and so did the rows of one that began from the export. That was three seeds, which covered both layouts, both kinds of key, and an S3 stand-in with 20 ms a request.

- A cursor from before a bulk import, or from before the feed was turned off and on, was refused as expired.
- With a limit of 24 s on erasure, the audit log never called a row erased while a file had it. With the feed left on, its last copy went after 24.3 s, and after 9 s with the feed turned off. So a limit of seconds can be missed by the sweeper's fixed pauses.
- Extreme values came through as a query spells them.

**Users and roles.** Every REST route was given another database's collection in eight ways. Nothing showed, except that a listing says whether a database exists.
A gateway that was paused during a switch refused nine kinds of call on the new collection. A revocation worked during a bulk import, and broke no iterator or write. A namesake user or database inherited nothing. No backup, audit log or status page had a password's hash.

**Keywords, sparse vectors and hybrid searches.** A model computed BM25, inner products and weighted scores, after each of 19 steps: edits, deletes and bans by text, expiry, dropped and released partitions, compaction, restores with a switch, and a killed node.
Six seeds covered both layouts, text nodes, string keys and collections with no dense vector. Every score was within 0.3%, and iterators and groups were complete. BM25's scores were not compared for 12 s after an expiry.
Those collections had 600 rows, so the statistics that larger ones cache were not tried. A further 16 kinds of collection, by vector and key, each took about 70 calls and commands after bug 1744's cure.

**Versioned deletes.** Six threads sent shuffled and repeated events through kills, bans, plain deletes, a rename, restores, a rebuild and a change of model. Three seeds passed after the cures.
A collection that has never had a versioned delete passes none of its deletes on in a switch or a restore. That is as before, and the guide now says so.

**Quotas.** Searches, queries and writes were refused over their quotas, through an alias too. No kind of delete or ban was, nor a backup or a restore. A pymilvus write that waited 3.8 s for its quota did not undo a takedown made meanwhile.

**A standby.** In one promotion, the primary had stopped sealing before a partition was dropped and a TTL ended. Those rows stayed hidden. Versions held, an old cursor was refused, the feed replayed to the rows, and the primary was fenced.

## What was only read

The cures of bugs 1280, 1328 to 1333 and 1500, and the longer holds for identical calls (bug 148), gave no find. The feed was not tried with a forced recovery beyond its author's test, or on a full store.

## A test that failed by itself

A case that cuts a connection failed once with "Fail connecting to server". After a cut, pymilvus makes a new channel, and gRPC can give that the connection which has just broken. The SDK then gives up without resending.

| Client, on busy cores | Cuts | Gave up |
|---|--:|--:|
| As it comes | 2,664 | 7 |
| With a pool of connections to itself | 2,667 | 0 |
| **As it comes, and the relay repeats that one Connect** | 5,159 | 0, after 10 repeats |

A pool of its own would also change what follows a challenge, when a stock client keeps its connection. So the tests do not use one.
