# Rolling upgrades from 9c5d3a5

An independent test followed [the manual](../../docs/operate/upgrades.md) from 9c5d3a5 to 0f898bb2 under load.
**No write, takedown or ban was lost, and no answer was wrong. Some calls failed in every run,** most of them while a gateway of 9c5d3a5 was stopping.

## The load and the checks

Six writers with keys of their own used pymilvus through a TCP balancer, and REST at any gateway that was not being restarted. They sent no retry IDs.
They inserted, edited, appended, compared and set, ended auctions, lifted bans, and deleted and banned by key and by filter. Each write was checked by a strong read, and every row and ban again at the end.
A reader iterated over, counted and searched 18,000 sealed rows. Another client renamed a collection, changed its partitions, fields, aliases and TTL, and made backups.
A change of model was under way throughout. Each run ended with its switch and a restore.

Nodes were stopped with SIGTERM in a random order, each as soon as the last was ready, or 1.5 s later in the first two runs.
The clusters had 11 nodes, or 14 in the last three runs. Each shared three cores with its load, and some with other tests.

| Programs | Read replicas | Restarts | Calls | Failed |
|---|---|---|---|---|
| Old, new, old, new, the raise, new | Local | 44 | 21,403 | 8 |
| The same | Remote | 44 | 17,482 | 9 |
| Old, new, the raise, new | Local | 22 | 6,147 | 9 |
| The same | Remote | 22 | 5,015 | 5 |
| New only | Local | 42 | 14,369 | 2 |
| New only, with stream, query and index nodes drained first | Remote | 28 | 25,132 | 2 |
| The same | Local | 14 | 15,652 | 1 |

Apart from switches, the slowest call that succeeded took 3.2 s.

## The failed calls

| Calls | Failure | What the record shows | Cause |
|---|---|---|---|
| 15 | "No longer follows the collection" | Each was in an old gateway as it stopped | Bug 358, in 9c5d3a5 |
| 5 | Stopped as a retry | Each began within 0.1 s of an old gateway's stop | Bug 678, in 9c5d3a5 |
| 2 | Refused as banned | An old gateway had banned by a filter that matched the key's expired row | Bug 447, in 9c5d3a5 |
| 4 | The first switch was refused | An old gateway had lifted a ban of each of the 34 keys named | 9c5d3a5 forwards no lifts. The switch passed after a second copy |
| 3 | An iterator lost its snapshot | Two query nodes had restarted while it ran | A [documented limit](../../docs/compatibility.md#iterators-and-long-reads) |
| 4 | A compare-and-set was refused | Two were at the switch. Two keys had expired under a second before, and were probably purged | [Documented](../../docs/guide/compare-and-set.md) |
| 2 | A delete or ban by filter had an unknown outcome | Both were at the switch | [Bug 847](../bugs/bug-847-switch-fails-a-delete-by-filter.md) |
| 1 | An upsert was refused as delayed | Its key's row had expired 2 s before | Probably [bug 848](../bugs/bug-848-purge-refuses-a-new-write.md), which gives the same error |

So 12 stops of old gateways failed 20 calls, and 24 stops of new ones failed none. The new program cannot mend that.
One backup also failed, since the node that it asked was down.

## Operators' commands

Backups, restores, releases, exports, imports, bans, syncs and drains were run once with each program, on an old cluster, with one new gateway, and with every node new before the raise.
All worked but the new program's restore through an old gateway ([bug 846](../bugs/bug-846-restore-through-an-old-gateway.md)). Backups from the other five combinations restored after a downgrade, and after the raise.
A delete by filter that an old gateway took did not bind a later release, as the changelog says. A `--skip` that the old program printed carries no time, so the import that it resumed wrote a deleted row.
