# A name keeps its takedowns

## The problem

Only bans followed a name to its next collection. Ordinary deletes followed only if the operator had declared a successor.
An independent review brought a row back in two ways that need no fault: a switch to a restored copy (bug 1000), and Milvus's usual rebuild (bug 1001).
Bans had the opposite fault, since they erased an unrelated collection's rows (bug 488).

Three earlier fixes (bugs 422, 761 and 844) had each guessed, from the catalog, that a successor had missed something. They refused some moves that were safe, and knew nothing of these.

## The rule

Before a name passes, find the next holder's live keys that the name has banned, or has taken down and not listed again. The record of takedowns has the facts, and outlives a drop.

| For those rows | Outcome |
|---|---|
| Delete them | Only for a declared successor. Bags and shoes may number their rows alike, and nobody expects a switch to erase rows |
| Keep them, and warn | Rejected: the takedown shows |
| Hold them for release | For a restored copy, whose backup still has them. Not for a row that a client has written there since |
| Refuse, and name the keys | For everything else |

The first design checked only bans at `create_alias`. Then `drop_alias` and `create_alias`, which is what a refused user tries next, would have undone the takedown. So every way is checked alike.

## Whose deletes are the name's

A delete does not record the name that it was sent to. So a name has all the deletes in each holder, for as long as that held it.

- **The end of a tenure.** A move's time is read before the catalog is written, and a slow store leaves seconds in which takedowns still go to the old holder. The fence now records a time in that holder's logs.
- **Chains.** Checking only the last holder fails when v2 never had the key and v3 does. All holders count, the next one's own earlier tenures too.
- **Relistings in a dropped holder.** Dropping the old collection and renaming the new is the commonest rebuild, and deleting and inserting is a common update.
  The record of written keys went with the logs, so every updated key would have been refused just when the old collection was gone. It now stays for as long as the collection has deletes on record.
  Scanning the collection at its drop was rejected, since a drop must be quick and must work on a full store.

## How far back

The check first counted from the next holder's creation, or from the `--as-of` of an import into it. That let a rebuild list an old key again, but rows may be read before their collection is created ([bug 1320](../bugs/bug-1320-rows-older-than-their-new-collection.md)).
It also needed three clocks to agree, which gave bugs 1100, 1147 and 1221. Every takedown on record now counts, and the notes of a collection's log time and oldest data are gone.

A deliberate relisting in a rebuild looks the same as a stale row, so both are refused. The first costs one insert through the name, and the second would have shown a takedown.

| What made that hard | What we did |
|---|---|
| The deletes were held in memory, up to 16,777,216. At 15,000 a second that is 19 minutes, and a dropped holder cannot forward, so a busy name could not have moved for a week | Past that limit the check holds the next holder's keys instead, 4,194,304 at a time, and streams the record past them. A restore under the name takes a range of digests at a time |
| A restored copy has rows that the operator released, or kept with `--replay-until` | A takedown from before it opened counts only if a client has written the key since, and the restore's list does not show that the copy was given the row |
| Reading a week of deletes would slow every recovery from a backup | Those are looked up only for the keys written since the opening, so an untouched copy reads none |

None of this was timed. By arithmetic, 300 million rows against a week of such deletes would read 9 billion entries 72 times, so a rebuild of that size must forward takedowns, as it had to before.
A Bloom filter of the deletes was not built, since it would need over 10 GB there.

## Takedowns just before the move

No check can be the last thing before a write to the object store.

| Option | Outcome |
|---|---|
| Check again after the move, and delete | The row shows after its takedown was acknowledged, and for good if the gateway dies |
| Pause takedowns, as a successor's switch pauses inserts | A takedown would wait for the store, and for 10 s if the gateway died |
| Forward them during the last step | Erases unrelated rows, even if the switch then fails |
| Mark the holder, and let each takedown veto the switch | Chosen |

A takedown that finds the mark applies at once, and then looks for its keys in the next holder. If they are not there, it needs nothing from the store.
Otherwise it removes the mark, without which the name cannot move. If the name has moved already, it runs again in the new holder.
A restored copy has nearly every key, so vetoes would starve that switch. There the takedown deletes the keys instead, and they are not listed as held.

Each takedown covers all those since the mark, and not just its own keys. A delete by filter that was cut short finds no row when it is repeated, and would otherwise be acknowledged unchecked.

## Not reading the collection

The record has only digests, since keys must be erased, so the first version scanned the next holder's keys whenever a takedown had been sealed.
The record of written keys has the first 8 bytes of the same digests. Joining the two shows that a collection never had a key, has deleted it, or that the name has listed it again. The scan is then needed only to name keys.

One switch to a collection of a million rows of 4 dimensions, three times each, on three cores of a busy machine:

| The name has | ca3a802a, with no check | Scanning | Joining the records |
|---|---|---|---|
| No takedown | 50 to 58 ms | 75 to 86 ms | 82 to 112 ms |
| One, unsealed | 49 to 60 ms | 83 to 111 ms | 83 to 100 ms |
| One, sealed | 53 to 64 ms | 8.9 to 9.9 s | 93 to 143 ms |

Written keys are thinned after 25 hours, so an older collection is still scanned. Reading keys from the data files, as a stuck restore does, was not tried: it fetches whole blocks of rows through one gateway.

## What it costs

- Unrelated collections with overlapping keys cannot share a name until the horizon has passed, or ever if the keys are banned.
- A rebuild that lists a taken-down key again is refused, until the key is listed through the name or deleted from the rebuild.
- A key that was taken down in one holder and listed again in the next is refused too, if that one has been dropped and has thinned the write out of its record.
- A switch back is refused if the new collection has had takedowns that it did not forward.
- A dropped collection keeps 16 bytes for each key written in its last day, until the horizon.
- A delete older than the horizon is not known. The lapsed successor's refusal had no such limit. A restored copy that old is refused, but two old collections that share an alias could never switch if all were.
- A scratch name that takes a different collection every night holds rows for each test's deletes, unless the restore is given `--ignore-deletes-in`. Such holders were at first left out, which undid takedowns (bug 1222).

Nine older tests passed a name to rows that it had taken down or banned, or expected the old refusal. They now expect this one, and follow its advice.

## Rare cases

These details were moved here from [the guide](../../docs/guide/aliases.md), where they buried its recipe. They describe cluster version 38.

### What follows a name

A name passes to another collection by a switch, or when a rename, a drop or `drop_alias` frees it and something else takes it.

| What | Effect on the name's next holder |
|---|---|
| Takedowns | It shows no key that the name has taken down and not listed again. [See below](../../docs/guide/aliases.md#a-name-keeps-its-takedowns) |
| Bans | It gets all the last holder's bans and lifts before it has the name. A renamed collection keeps its own too, and gets none that are later imported under its old name |
| Retries | A write that may have been first sent before the name passed is also checked against the last four holders. It is stopped if it was applied there, or would undo a later change there |
| Restores | A restore of an earlier holder [holds](../../docs/operate/backup-and-restore.md) the rows that were deleted in a later one since the backup |

If an earlier holder has been dropped or cannot be reached, every write that may date from its time is treated as a [conflict](../../docs/guide/retries.md).
pymilvus's calls are then challenged until it reconnects, and for up to an hour after the switch. An unknown SDK's calls need retry IDs for that hour.
The catalog remembers the last 256 times that a name has passed. Bans do not depend on that limit, but the takedowns of earlier holders do.

Metrics, shard names and logs keep the name that a collection was created with. If a renamed collection still has that label, a new one gets a suffix, as in `listings~K3QF7ZAB`.
Backups go under the name that the collection has when they are made.

### A name keeps its takedowns

Before a switch, a rename or `create_alias`, the gateway looks in the next holder for live keys that the name has banned, or has taken down and not listed again.

| The next holder | What becomes of those rows |
|---|---|
| Gets the holder's takedowns by [forwarding](../../docs/guide/aliases.md#change-the-embedding-model) | They are deleted |
| Is a restored copy of the holder | They are [held](../../docs/operate/backup-and-restore.md), and you can release them. A row that a client has written there since the restore is refused instead. Rows that the restore or a release gave it in spite of a takedown stay |
| Is any other collection, such as a plain rebuild or the one that you are switching back to | Nothing changes. The call is refused, and names the keys |

After a refusal, do one of these.

- If they are the same listings, delete the keys in the new collection and repeat the call. `tidewater bans copy NAME NEW` deletes the banned ones.
  If one should be listed again, insert it through the name, either before the call or after deleting it and moving the name. While takedowns keep coming, set `tidewater.forward_takedowns_to` instead, and the switch deletes them all.
- If the collections are unrelated, and only number their rows alike, use another name.

**What counts.** Deletes by key or by filter, and drops of partitions, in each collection while it had the name, even through another of its names and even if it has been dropped since.
Expiry and truncates do not count. It does not matter when the next holder was created or filled, since its rows may have been read before a takedown.
So a rebuild cannot list a taken-down key again: only a write through the name does.

**Takedowns never wait** for the check. One that arrives during a switch either reaches the next holder or stops the switch. Stopping it needs the object store, so in an outage that interrupts a switch, takedowns apply but may report an unknown outcome. Until an upgrade to cluster version 36 is finished, one in the switch's last moments can be missed.

**Cost.** The check reads the records of deletes and of written keys, at 16 bytes a key. It scans the next holder's keys only if it expects to find some, if the key's type changes,
or if that collection is over a day old. That takes about 10 s for a million rows.
If the name has over 16,777,216 deleted keys, it also reads their record once for each 4,194,304 rows, and again whenever the next holder is written, so let its writes end first. If the call times out first, its gateway carries on for an hour, and the next call to that gateway takes over.

**Limits.** The record of deletes reaches back to [the horizon](../../docs/operations.md). A restored copy that is older is refused. For any other collection the earlier deletes are not checked, so use forwarding.
A move is refused too if the record is damaged, or if over 16,777,216 keys are deleted while it is checked. The earlier holders that still exist must have a majority of every shard.
