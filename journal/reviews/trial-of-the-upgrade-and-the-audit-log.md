# An independent trial of the upgrade, the audit log and the console

A tester who wrote none of the code used the program that CI had built at 12:35 on 10 January 2027, and the previous release, ca3a802a. Nothing lost data, showed a removed row or dropped a reason. Three small gaps are [below](#found).

Each cluster had three meta and stream nodes, two query and index nodes and two gateways. They shared three busy cores with the clients, and kept their folders in memory. So the trial judges answers, and says nothing of times or of unsynced writes. Its scripts were not kept.

## A rolling upgrade under load

The nodes were restarted 7 s apart as [the manual](../../docs/operate/upgrades.md) says, and the version was raised to 38. `tidewater bench --failover --audit` and `tidewater check` ran throughout, and for about a minute more. The old program made a backup before, and the new one afterwards.

| | Local read replicas | Remote read replicas |
|---|---|---|
| Order | Mixed, a stream node first | A gateway first, and the other last |
| The benchmark's load | 60,000 rows, 300 queries a second | 60,000 rows in three shards, 200 queries a second, edits, `--as-pymilvus` |
| Its calls that failed | 0 of 58,516 | 0 of 40,179 |
| Keys read back wrong | 0 of 120,537 | 0 of 82,663 |
| The count of rows | Exact | Exact |
| The checker's verdict | Every promise held | Every promise held |
| Its calls: succeeded, refused, unknown | 72,852, 296, 115 | 73,781, 204, 95 |
| Its longest stall | 0.97 s | 1.52 s, for deletes |

The benchmark exited with 1 both times, since it missed every limit on the p99: 88 to 224 ms for queries, and up to 780 ms for deletes. It met every condition on answers. The checker's refused and unknown calls were not examined one by one.

## The previous release's folders

The old program wrote two collections, with integer and string keys, L2 and IP, partitions, nulls, JSON and dynamic fields. They had overwrites, edits, deletes by key and by filter, bans, an alias and a backup. The last third was not flushed, and every node was killed.

All 29,060 rows matched a model in every field and vector, through both gateways and the alias. They matched again after the raise, and after a compaction and a second kill. The old bans still refused writes and kept their reasons. The old backup restored to exactly its rows less the later takedowns. `audit` was refused before the raise.

## The audit log, the console and the slow-call log

These ran in both layouts, through pymilvus 3.0.2, REST and the command line.

| Tried | Result |
|---|---|
| "Erased" while the key is in an alias's old collection, a renamed one, a restored copy, a released row, another database, a collection with string keys, or is relisted | Never said. Each mark that was given was checked by a get in every collection of the default database |
| The same with `--unrelated` naming a restored copy, or with both query nodes paused | Not said. With the nodes paused the command failed |
| The titles of nine erased keys, searched for in the store's files | None was there. A live row's was |
| Keys that never existed, under deletes by key and by filter, versioned and forwarded deletes, bans, truncates and expiry | No takedown. After a collection's drop each key has one, with "if the key then had a row", as documented |
| 13 reasons by up to eight routes, 97 in all: accents, emoji, NUL, line ends, escapes, `%`, spaces alone, 1,024 bytes, and beside a retry ID | All came back exactly. A reason that was too long or malformed refused its delete |
| Reasons of forwarded deletes, truncates, drops of partitions and collections, and of a delete just before every node was killed | Kept |
| A restore under the same name, under another, and in another cluster | The log came with it, with callers and reasons |
| The row browser's pages, filters and nearness, after deletes, bans, both kinds of expiry, a partition's drop, a truncate, a switch and a restore | The same rows as a strong query, and no removed one |
| 1,200 takedowns from 16 threads, each looked for at once in the other gateway's console | None was shown, and each had its own reason |
| Every call logged as slow, with marked keys and filter values, failing calls too | No mark was in a node's log |
| Adding, replacing, removing and demoting a token; an invalid file; a renewed certificate | In force on all seven nodes within the 3 s allowed, on open connections too. The invalid file left the old tokens, and `status` said so. Rejections were listed about a minute later |

The console was called through the URLs that its pages use, and not opened in a browser. Not tried: S3, collections older than 25 hours, bulk imports, hybrid search, users and roles, and the other SDKs.

## Found

None changes a row or an answer to a search. They have no test, and are in the [known issues](../../docs/known-issues.md#the-audit-log).

1. **A delete that found no row can be shown as a takedown, with no caveat.** Delete a key that has never been written, write it, and delete it again: `audit` shows two takedowns. So does a repeated delete. The look-up asks only whether the key was ever written, and not when.
2. **A restore in another cluster turns "A call found no row" into "if the key then had a row",** since the record of written keys is not in the backup.
3. **The slow-call log says little of takedowns.** A delete by filter has an empty `filter`, and most of its time is under `reply`: 73 of 92 ms, and 127 of 134. The manual blames that stage on the number of rows and fields. A ban through `bans/create` made no entry at all.
