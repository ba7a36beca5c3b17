# Bringing back e5c8c0f2

## The problem

Commit e5c8c0f2 had text and hybrid search, batched searches, bulk import and the audit log, in 23,000 lines. CI refused it, and c39cd7fc took it out of the tree.
Hundreds of bugs were then fixed without it. A trial as a new user found that no pilot could begin without keywords, a second vector and proof of a takedown.

## One revert, or piece by piece

Text search, batching, import and the log of slow queries share `milvus/search.go`, `reader` and `serving`. Separating them would have meant building trees that never ran, so c39cd7fc was reverted once.

The conflicts were the easy part. An independent trial resolved them all, compiled, and passed the short tests of 76 packages. It still showed expired rows, gave every branch of a hybrid search the first one's filter,
imported a banned key, revived bugs 829 and 891, and could not talk to ca3a802a. None of those was a conflict. In each, one side had added a rule to a path, and the other had added a second path.

| New path | The rule that it missed | Now |
|---|---|---|
| A batched search | Expiry and dropped partitions | It adds the same filter as any read |
| | A name that is moving (402), or a TTL that is ending (404) | It leaves the batch |
| | An iterator's page is prepared once (829) | It leaves the batch first |
| | The read replicas' limit (480), and a change of layout (485) | It enters the limit once, and falls back through the usual loop |
| | Bytes that follow a request are discarded | Likewise. We found this one only by reading the later changes to the handler's path |
| A hybrid search | Each request has its own filter | `limitedTo` combines each |
| A further vector | Replies are charged (475); a page's metric is its first page's (411) | They use the searched field's |
| | A copy has the new model's vectors | A switch neither compares nor inherits one |
| A bulk import | A lost file of bans (497), the one clock (450), successors | It loads the whole ledger, uses `StampTime`, and refuses any successor |
| | A repeat must not undo a takedown (498) | It read the record of takedowns since the first job, and now [follows the rule of every import](../handoff/bulk-import-and-takedowns.md) |

To find the fixes that a conflict had hidden, we listed every line of code that was added between 9c5d3a5 and ca3a802a and is no longer in its package. Each was a rename, or was replaced by the fuller version in e5c8c0f2.

## Choices

**Collections with a TTL are batched.** The trial declined the batch for them, since the corrected clock may wait for a vote. But a marketplace's collection has a TTL, so that would have given up the gain where it matters.
The clock needs a vote only after a start or a step, so a search now peeks at it, and leaves the batch only then. The gain with a TTL has not been measured.

**One gate, in the catalog.** Refusing each feature at its entry would have taken checks in create, add-field, restore, import and two protocols. A row or a filter that needs version 37 can only be made for a definition that does.
So the catalog's ledger refuses such a definition, whoever brings it. The cost is an error that comes after the rest of the call's checks.

**The audit log begins at version 37.** ca3a802a would ignore its files, so they could have been written at once. But its stream nodes would seal deletes without recording them, and a log with holes that it cannot name is worse than none.
A stream node records a delete that carries a cause even before it has read the raised version, since a gateway may read that first.

**A repeated bulk import applies the earlier deletes, and is not refused.** A refusal would send its user to a new collection, which knows of none of them. Each task read the record since the first job, until [a wider rule](../handoff/bulk-import-and-takedowns.md) replaced that.

## What stayed in history

| Piece | Why |
|---|---|
| [The other design for a change of model](../api/copies-owed-at-a-switch.md) | [Another](../api/change-of-model.md) was chosen meanwhile |
| [A faster `tidewater import`](../performance/import-and-iterators.md) | An import must send one batch at a time, and to older gateways too |
| [Close pairs](../search/close-pairs.md), the steeper taper and rarer second rounds | No gain on a cluster, and they broke the tests of bugs 342 and 891 |
| The calibrator's budget of 0.6, its shorter gap between samples, and its cap on a blind spot | They were tuned together, and the calibrator has since been fixed in other ways (332, 342, 455). Only its guesses came back |
| Packed cells in a read replica's calls | Never timed, and they changed a released message |
