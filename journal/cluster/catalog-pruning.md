# Pruning the catalog

## The problem

Each change stored the whole catalog twice, and nothing was deleted, so the space grew with the square of the number of collections.
A script that creates 150 empty collections and drops them left 900 objects and 50.4 MB.

The ledger could already prune: views use that. Three things stood in the way of just calling it.

1. `History` reads every version, to list the collections that have been dropped. A restore needs those to find their takedowns.
2. A stream node remembers the nonce of the last version that it saw, and refuses a store in which that version has another.
   A pruned version read as "no nonce", which passes. A node that had been away for 64 changes would have accepted a rolled-back store.
3. `Update` took `ErrPruned` for a lost race, and made its edit again. But a writer that is paused between its put and its check of the
   tombstone may have won. It would then have applied a drop twice, the second time perhaps to a new collection of the same name.
   This was found by reading, and could not happen before, since nothing was pruned.

## Options

| Option | Space | Why not |
|---|---|---|
| Store differences, with a whole catalog now and then | Linear | Still for ever. A lost record would spoil all up to the next whole one, and now costs only itself |
| Delete only the old spares | Half | Still quadratic |
| Keep dropped collections and nonces in the catalog itself | Bounded only if they are forgotten | Every node decodes the whole catalog at each poll, and a bound on the nonces weakens the check for rollbacks |
| **A summary of each block of 64 versions** | About 1.3 KB a block, and two outlines for each collection that ever was | Chosen |

Only the last was built. A summary has the block's nonces, and the outline of each collection that was created in the block or has since gone.
Summaries are a ledger of their own, which gives them checksums and spares, and settles a race between two coordinators. One is stored, with
its spare, before the block's tombstone. A version that was already lost stays lost in the summary, so `History` still reports it.

A version is pruned 15 to 30 s after its block is complete. Pruning at once is just as safe, but the writer of a block's last version
could then be overtaken in milliseconds, and would have to say "outcome unknown".

## Result

| The same script | Objects | MB |
|---|---|---|
| Before, for ever | 900 | 50.4 |
| Now, a minute later | 25 | 0.4 |

Up to 64 whole versions remain, so a cluster with a catalog of 400 KB keeps up to 26 MB. The spares of all but the newest go at each pruning.
Losing one of those records then leaves a hole in `History`, which it reports, and no longer takes two faults.
