# Telling a restarted import from a new one

This design was removed after ca3a802a. [A file never overrules a takedown](imports-and-takedowns.md) says why.

## The problem

A restarted import must leave out the rows that were deleted since its first run, and a new import must write them. A run that is killed prints nothing to carry to the next ([bug 498](../bugs/bug-498-restarted-import-revives-rows-were.md)).

## Options

| Option | Why not, or why |
|---|---|
| Only the printed `--skip` | Built for bug 686. It fails after a kill, and whenever a job just runs again |
| A file beside the input, or in the user's home | A restarted container has neither |
| A note in the collection's folder, matched by the first batch | Built in c1d95eb7, and undone. It lost listings (bugs 621, 626 and 630) |
| A note for the cluster, matched by the first rows, that asks only if nine tenths of the first batch is deleted | Built, and replaced. It took nightly feeds for restarts, and one was left with 28,879 of 70,000 rows (bugs 925 and 927) |
| Asking whenever a row depends on the answer | A killed job could not restart by itself after a single takedown |
| **A note for the cluster, deletes that say why they were made, and asking unless it is certain** | Chosen |

## The design

A run is an object under `imports/` until a run of the same import finishes, or the horizon passes. Two runs resemble each other if their first 1,000 rows are equal, and so is the name or the collection.
The rows are hashed as they are read, so a new path or an added field does not matter. A file in which one of those rows has changed is a new import.

- A purge and a truncate mark their deletes. An import ignores expiries, and truncates from before its run.
- A run leaves out a row by itself in two cases: its `--skip` covers the delete, or the delete was by key and follows the start of a run with the same bytes.
- A delete by filter, or a partition's drop, may be a mass takedown or a way to clear rows. It is marked too, and is doubtful even for the same bytes.
- If any delete is doubtful, the run first reads all its rows. If some have such keys, it writes nothing, and prints their number, a `--skip` and `--new`.
- A job that clears by a list of keys cannot be told from takedowns, since the SDKs send a delete by key as that filter.
- A gateway waits 2 s for the store, and then keeps the note until it can be stored. Up to three gateways do so, in case one is lost ([bug 860](../bugs/bug-860-import-restarted-in-an-outage.md)).

A run that leaves rows out names them and exits with 0. With another status, a loop that repeats a failed command would run a third time, and write them.
