# An independent test of the feed, versioned deletes and the standby

It ran on 4b8d1129 for about 40 minutes, on three cores, with folders as the stores. Every node was its own process, and the programs were unchanged.
The cases are in [one file](../../test/regression/test_failover_and_versions_finds.py).

## Finds, worst first

| Bug | What happens | It takes |
|---|---|---|
| [2141](../bugs/bug-2141-forwarded-versioned-delete-removes-a-newer-row.md) | A forwarded delete at version 2 removes a row of version 3 | A canary alias, or a late consumer |
| [2140](../bugs/bug-2140-repeat-takedowns-repeats-expiry.md) | `repeat-takedowns` deletes live rows that only expired in the primary | A failover in which the primary runs on |
| [2150](../bugs/bug-2150-repeat-takedowns-deletes-a-row-that-an-event-inserted.md) | It deletes, and does not name, a row that an event has inserted since | A failover |
| [2152](../bugs/bug-2152-a-new-collection-lacks-the-deletes-of-a-freed-name.md) | A replay undoes takedowns in a new collection of the same name | A rename, or a dropped alias |
| [2142](../bugs/bug-2142-switch-lets-a-replayed-delete-outrank-a-takedown.md) | An event undoes a moderator's takedown | A switch to a collection that was rebuilt from the stream |
| [2144](../bugs/bug-2144-repeat-takedowns-misses-a-name-that-moved-here.md) | Repeated deletes and bans silently miss the alias | A switch between a promotion and step 4 |
| [2143](../bugs/bug-2143-standby-has-a-switch-without-its-carried-deletes.md) | A promoted alias has forgotten its earlier deletes | A failover within seconds of a switch |
| [2145](../bugs/bug-2145-restore-after-a-promotion-asks-no-consent.md) | A restore revives a takedown with no warning | A restore that the standby lacks |
| [2149](../bugs/bug-2149-relisting-under-the-successors-own-name-is-skipped.md) | A newer event is acknowledged and skipped | Writing to the successor by name, after a switch |
| [2148](../bugs/bug-2148-replay-lists-rows-that-a-restore-held.md) | The replay after a restore lists a held takedown | A second restore of one backup |
| [2146](../bugs/bug-2146-repeat-takedowns-after-a-second-failover.md) | `repeat-takedowns` claims takedowns that it skips | Two failovers |
| [2151](../bugs/bug-2151-a-promoted-store-keeps-an-unpublished-collections-rows.md) | A deleted row's bytes outlive the limit on erasure | A round of copying that is cut short |
| [2147](../bugs/bug-2147-import-with-auto-ids-cannot-be-sent-again-after-a-failover.md) | An import refuses to add the rows that a failover lost | The same |
| [2153](../bugs/bug-2153-feed-calls-a-copied-ban-a-plain-delete.md) | The feed gives a copied ban the wrong cause | String keys |

Each of the 32 cases ran ten times by pytest, with its cores taken away now and then. Every one with a trigger failed on its own assertion, and every control passed.
The bugs are not yet in `open-bugs.txt`. The case of 2140 skips itself if its failover takes 20 s, which it never did.

## What held

- **Load.** Five runs of 80 or 100 s, in both layouts of gateways, had 78 kills and pauses of one, several or all nodes. Four writers sent shuffled and repeated events, takedowns and bans.
  Backups, compactions, new fields and changes of retention were attempted meanwhile. A consumer read about 309,000 entries from both gateways, with uneven pages and rewinds.
  The rows equalled both a model and the feed's result. A second reading gave the same changes, in order, and none came after its `resolved`.
- **Promotions.** Thirteen standbys from those runs, whose copiers had been killed, had the feed's state at the reported time, apart from later bans. Each could be backed up.
  Few of their rows were deleted later, so this says little about `repeat-takedowns`.
- **By hand, once each.** An upgrade from each of two earlier releases, followed by a feed, events, a restore of an old backup and a failover. The fence, which took 1.4 s.
  Erasure within five minutes from a feed, a standby and a promoted store. A cursor across a bulk import. A restored copy's feed. Odd values and types in the feed.
  Promotions during a bulk import, whose job failed cleanly. Retry IDs across a promotion. A collection's ID that was used again after one.

## Leads that were not followed

- No run cut the network, used S3, filled a store or forced a recovery. None used users, TLS or the Go client.
- A collection that inherits deletes by a drop passes none on until it has a versioned delete of its own. That was seen in a restore and in a rename. The guide's caveat covers it, but it surprises.
- The copier takes an object's name for its content. After a rollback of the primary's store it may keep a stale record of the catalog.
- A switch to a restored copy holds rows by deletes that have no version, so a replay that is behind may never list them again.
- A page of the feed reserves memory for every key of its first seal. A very large delete by filter may stop a small gateway's consumers at that point.
- The fenced primary still answers `bans/list`.
