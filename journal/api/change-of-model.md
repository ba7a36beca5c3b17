# A change of model: the old collection decides

## The problem

Following the guide lost listings and revived takedowns in a dozen ways, most with no fault: bugs 329 to 331, 333, 441 to 445 and 520 to 522.
Neither collection was the authority. Deletes were forwarded before the old one had judged them, rows came from the application, and nothing compared the two.

The options were weighed by reasoning about races. Only the chosen ones were built, except where a commit is named.

## Takedowns

| Option | Verdict |
|---|---|
| Forward first, as [before](aliases-and-rename.md) | It deletes and bans rows that the old collection then spares |
| Forward second | A delete by filter that dies in between finds nothing when it is repeated |
| **Forward second, and have a repeat or the switch make up for what was lost** | Chosen. A delete by filter ends by running its filter in the successor, which costs a scan. It also saves a dry run, and a takedown applies in the live collection while the other is down |

## Copies

| Option | Verdict |
|---|---|
| Make `write_condition` replace whole rows everywhere | It breaks programs that rely on the merge |
| Do so only in a successor | If the write to the original was a merge too, the copy loses the fields that it kept |
| Purge an hour late, so that expired copies keep their versions (e5c8c0f2) | It delays erasure, and does nothing for a key that is listed again |
| **Read the original. A copy with its version replaces the row, and gets from it whatever it leaves out** | Chosen. The successor's own deletes and expiry then cannot stop it. It costs a second Strong read a batch |

The successor is read first, and written only if the key is unchanged since. A takedown that the read of the original missed is forwarded later, so it stops the copy or follows it.

Nothing stores which collection is the original. It is the one with an alias, so a change that began under 9c5d3a5 is covered, and so are two collections that forward to each other.
A successor with an alias of its own may hold writes that are no copies, so its rows are never mended.

## Copies that are owed at the switch

| Option | Verdict |
|---|---|
| For an hour, judge each write after the switch by both collections (e5c8c0f2) | Reads still show the outdated row, takedowns by filter wait for copies, and each kind of write needs a rule |
| Refuse while any key differs | A busy application always owes a copy, and a write can follow the last look |
| **Scan while following both logs' changes, then pause the writing of rows until the last copies land** | Chosen. Its memory does not grow with the collection, and takedowns are not paused |

The pause is a mark in the catalog. A gateway that has known of it for 10 s removes it, and the name moves only if the mark is still there.

## What is compared

Comparing every field refuses an application that changes one as it copies, as the promise check does. So the first conditional copy records its version field, and only that, the partition and the expiry are compared.
Without one, every shared field is, since nothing else shows that a plain upsert wrote an older row.

Deleting every row that the old collection lacks would erase rows that were written only to the new one. So the switch asks the old one's leaders which of those keys have a delete on record, by the dry run of an edit, and names the rest.

A later switch, or one from a restored collection, counts only what has changed in the old one since: see bugs [865](../bugs/bug-865-switch-after-a-canary.md) and [866](../bugs/bug-866-switch-from-a-restored-collection.md).

## What is left

- A plain upsert that reaches the new collection after the last comparison is a new listing, unless [the old one has ended its key](late-copies.md).
- A takedown may lose its forward after the last comparison. It is not acknowledged, and the switch forwards it just after the move. Its repeat can be acknowledged sooner only if its filter has no meaning in the successor, or it drops a partition.
- One gateway does the whole scan, a page at a time. A million rows took 19 s with the cluster on four cores, in one run, during which the slowest listing took 0.07 s and the slowest delete 0.14 s. Billions would take days.
  No call lasts over ten minutes, so the scan goes on between calls. It starts again on another gateway, after a restart, or if it falls too far behind the changes.
- Until the cluster's version is raised there is no pause and no recorded version field, and a leader of 9c5d3a5 reports no deletes, so the switch names those keys instead.
