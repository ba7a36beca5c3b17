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
- **Chains.** Checking only the last holder fails when v2 never had the key and v3 does. All holders count, back to when the next one last had the name.
- **Relistings in a dropped holder.** Dropping the old collection and renaming the new is the commonest rebuild, and deleting and inserting is a common update.
  The record of written keys went with the logs, so every updated key would have been refused just when the old collection was gone. It now stays for as long as the collection has deletes on record.
  Scanning the collection at its drop was rejected, since a drop must be quick and must work on a full store.
- **Clocks.** A collection's creation is dated by a gateway, and deletes by the holder's logs. The check subtracts the time by which those logs are behind, and counts everything if the creation is in the future.
  That missed a creating gateway that was ahead by less than the collection's age, so a creation now notes the logs' time too (bug 1221).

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
- A switch back is refused if the new collection has had takedowns that it did not forward.
- A dropped collection keeps 16 bytes for each key written in its last day, until the horizon.
- A delete older than the horizon is not known. The lapsed successor's refusal had no such limit. A restored copy that old is refused, but two old collections that share an alias could never switch if all were.
- A scratch name that takes a different collection every night holds rows for each test's deletes, unless the restore is given `--ignore-deletes-in`. Such holders were at first left out, which undid takedowns (bug 1222).

Nine older tests passed a name to rows that it had taken down or banned, or expected the old refusal. They now expect this one, and follow its advice.
