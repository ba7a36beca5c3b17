# Forgetting the catalog's past

## The problem

[Pruning](catalog-pruning.md) left a summary of every 64 versions for ever, with 64 nonces and an outline of each dropped collection. A soak that dropped
a collection every 2 s failed on it (bug 297). Each gateway that had served a backup also kept every outline in memory.

Two readers need that past, and neither may be given a silent "none".

- A restore looks for dropped collections that shared the backup's rows. Once their deletes have expired, the outline is all that makes it ask for consent.
- A returning stream node compares one nonce, to learn whether the store was rolled back and then used.

## Options

| Option | Why not |
|---|---|
| Merge summaries into ever larger ones | The objects level off, and the bytes do not |
| Report a forgotten version as lost, which the code already allows for | A lost version is related to everything, so every restore would need consent |
| A fixed table of hashed names and roots, with the last drop of each | It fills under the very churn that needs it, and then says only what one timestamp says |
| **A bounded archive, and one timestamp for all that it has lost** | Chosen |

Only the last was built. Summaries older than the horizon are folded into one archive, which has the last 256 dropped collections and 4,096 nonces.
So most clusters never forget anything.

The first design asked for consent whenever a backup was older than that timestamp. That would have spoilt restores from a year of daily backups.
Now each manifest records the timestamp too. A backup lists every relative that had not been forgotten, so an unbroken chain of them accounts for all.

A node whose version has left the archive refuses its folder, as it does after a rollback. It has been away for longer than the horizon and for over
4,096 changes, so its logs are of no use unless they belong to another history. A nonce for each of its logs would let it start unaided, and was not built.

## Dead nodes

etcd kept every name that a node had ever had. The coordinator now deletes one that it has seen dead for a day, or for the horizon if that is shorter,
unless the node is a meta node or the catalog still names it. A coordinator that restarts counts afresh, so a name can only be kept too long.
