# A review of the cures of bugs 1820, 1840 and 1900, and of the feed across a promotion

The reviewer wrote none of that code, and used real clusters through pymilvus, REST and the commands. The machine was heavily overloaded throughout.
It found and fixed [bug 1921](../bugs/bug-1921-a-promoted-log-starts-without-its-founders.md), and its runs of the fuzzer found [bug 1920](../bugs/bug-1920-a-filter-in-the-backups-own-history-holds-a-row.md). Nobody else has read those cures. With 1921 cured, the eight moves and six promotions below all passed.

## The three cures

| Cure | What was tried | Result |
|---|---|---|
| 1820 | Eight moves of a name, each followed by a promotion while the new holder's removal of a taken-down key was unsealed. They mixed a rename, a switch and `create_alias` with a delete by key or filter, a ban, a truncate, expiry and a dropped partition. Three had stateless gateways, and two stalled the logs in mid-move | The copier waited in all eight. Seven promotions showed no takedown, and the eighth met bug 1921 |
| 1840 | The random walk below, whose string keys include `""` and `"0"`. A delete of `""` through `repeat-takedowns` and the feed | Each key was listed, released and deleted as itself |
| 1900 | A row held only for the target's name. After the restore, a related copy deleted it by key, by filter, through an alias, by a ban by filter, by a truncate, and by filter before its own drop. The target covered it with a filter, a dropped partition and a TTL | Each stopped the release, and only a truncate, the partition or the TTL stopped that of the other row |

A throwaway script also made random walks over three names and an alias, with eight keys: creates, writes, deletes by key and filter, bans, dropped partitions, backups, restores, releases, renames, switches and drops.
No banned key ever showed, and every release by key straight after a restore wrote its rows. A key that a name had taken down showed under it five times.
Each time a client had written it again in that collection or its source, or the operator had released it there, which the documented rule counts as the collection's own history.

## The cost of 1900's cure

It stays: a related copy's delete by filter during a restore does not stop a later release by key of a row that only the name held.
**A delete by key at that moment does not stop it either,** as we saw on a cluster. The restore settles such a delete, and the manual promises only that a delete since the restore stops a release. The difference is that `--list-held` shows the delete by key.

Closing it needs the time at which the restore began. A restored collection has its source's time of creation, and `Origin.Replayed` has the restore's position only for the collections whose deletes it did not pass over.
Using that would bring bug 1900 back for the others, and a new field would change the catalog's format.

## The standby and the feed

| What | Result |
|---|---|
| The primary's cursors, from before and after the copy, in the promoted cluster. A drill's cursor at the primary, after a second promotion of the same copy, and after moving back | All refused |
| Six promotions after the copier was killed under upserts, edits, deletes and bans | Apart from keys banned later, the rows were those of the primary's feed at the reported time. After `repeat-takedowns`, an export and the feed from its time gave the rows, and no key that the primary had taken down was left |
| The feed of a fenced primary | Refused |
| Erasure with a limit of five minutes, of a deleted row, a row banned in the lost interval, a dropped collection and a feed that was turned off | The bytes had left both stores and the new cluster's nodes 213 s after `repeat-takedowns` |

## Found, and left

- A ban that the standby has, but that is later than its collection's time, never appears in the new cluster's feed as a `ban`. The deletes that it and the bans of `repeat-takedowns` cause have the cause `delete`. The rows are right.
- Dropping a partition in a related copy does not count as a delete of the rows that its restore held there, so it does not stop their release by key elsewhere. A delete by filter does.
- `--release` refuses `--backup`, although the manual says to repeat the restore's command. The error names both flags.
