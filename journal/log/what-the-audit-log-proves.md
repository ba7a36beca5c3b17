# What the audit log proves

## Problem

A trial as a new user found that the [audit log](audit-log.md) claimed too much and kept too little. It said "erased" of a row that the old collection still returned after a change of model.
It showed a takedown of a key that had never existed. It took one key, was in no backup, and dropped a reason that shared pymilvus's one argument with a retry ID.
None of the cures below was timed. They add nothing to a plain insert, delete or search but two substring searches of a write's request ID.

## When a row counts as erased

| Option | Why not |
|---|---|
| Word the mark more carefully | That was the first answer. The reader of the output takes "erased" to mean gone |
| Read the collections that have had the name, their successors and their restored copies | It misses Milvus's usual rebuild, which nothing links to the name until the switch |
| Also read those with a similar schema | A guess, and a change of model changes the schema |
| **Read every collection, and say how each is linked** | Chosen |

The cost is that a table of sellers with the same number withholds the mark, until the operator names it with `--unrelated`. That error is visible and the other is not.
A collection that cannot be read counts as having the row. So does a relisting, since only the operator knows whether it is the same thing. The time for the one collection stays in the answer, under another word.

## Keys that had no row

A shard's leader does not know whether a key has a sealed row, since those are placed by vector.

| Option | Cost |
|---|---|
| The gateway reads before it deletes | A read of every query node in each delete, which would then fail with them |
| Log written keys too | Five times the log, by arithmetic, and a row that is older than the retention is still unknown |
| Compaction records the rows that it drops | Rows also die in seals, merged deltas and checkpoints. One missed place would hide a real takedown |
| Query nodes report which deletes killed no row | It would answer at any age. It adds to the loop that applies every delta, and to the planner, and a node that loads a region cold cannot say. Not built |
| **Ask the record of written keys at the look-up** | Chosen. It is whole only for a collection's first 25 hours |

So the cure is partial. The rule is that only proof removes a takedown, and that without proof the answer says "if the key then had a row". For an old collection that is every delete by key, and the fourth option is the way to do better.

## Reasons

The request ID is all that three SDKs can set, so it now has a reason beside a retry ID or a condition, in either order.
We hoped that a gateway could refuse or accept `reason:Hermès`. It never sees the call: gRPC's client fails it as `INTERNAL`, which pymilvus retries. The gateway's count of deletes stayed at none.
Percent-decoding every reason would alter one that quotes a URL, and decoding only what looks encoded is a guess. So `reason-encoded:` says which is meant.

Listing every source of deletes in one test showed three more losses. The rows of a dropped partition were recorded under whoever purged them first, so the catalog now keeps the drop's cause until then.
Expired rows took the reason of any call that purged them. A returning replica handed over its deletes without their causes.

## Backups

| Option | Why not |
|---|---|
| One folder in the place, as for bans | Merges rename files, so the same records would be copied up to three times, and nothing would ever expire them |
| Only the records since the last backup | Deleting an old backup would delete records, and a rollback of the store would break the chain |
| **A whole copy in each backup** | Chosen. It is checked, kept and deleted with the backup |

A record is 13.5 bytes and a row about 3 KB, so the copy equals the rows once a catalogue turns over some 200 times within the retention. The full load would pass that, and needs a shorter retention or the second option.

Collection IDs repeat across clusters, and after a rollback. Records from elsewhere therefore go in streams of their own, where no mark of erasure can be taken for a local collection's.

## Wrong guesses

- The first version showed an original's deletes under its copy's name only up to the start of the load. A takedown during the restore then appeared as `restore`, with no reason. The test of every source found it.
- Bulk imports bypass the record of written keys, which would have hidden their rows' takedowns. Allowing for that here showed that a switch of a name did not: [bug 1164](../bugs/bug-1164-switch-to-a-bulk-import-undoes-a-takedown.md).
