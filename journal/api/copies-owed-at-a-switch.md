# Copies that are owed at a switch

This design is only in history, at e5c8c0f2. [The one that was kept](change-of-model.md) says why.

## The problem

In a change of model only the application can embed a row, so it writes each row twice. The alias can be switched between the two writes.
Bugs 331 and 333 each fixed one result of that, and left [351](../bugs/bug-351-write-acts-on-an-outdated-copy.md) and [352](../bugs/bug-352-renewal-across-a-switch.md) in the guide.

## The options

They were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Pause the old collection's writes, and switch when no copy is owed | It alone would make reads current too. But no shard can list the keys written in the last hour, so it must compare both collections whole, with listings paused for as long as that takes. One copy that the application lost would block the switch |
| Have the server forward each write's scalar fields | The row would pair new fields with an old vector, and a copy may change fields too |
| Forward each write as a delete | Takedowns would be safe, but the row would vanish until its copy came, and an edit meanwhile would be skipped |
| After the switch, always judge an outdated row by its original | Our first plan. A filter on a field that only copies have, such as a new classifier's verdict, would spare a row that it should take down |
| Always wait for the copy | Never wrong, but one lost copy would hold up a takedown of that row |
| **Take a row down at once if its original matches; make every other write that depends on it wait** | Chosen. Its work is in proportion to the rows that a call touches |

## Which row is newer

Times of writing cannot say, since a slow backfill lands version 1 after version 2 was written. Only the version can, and the server learns that field from a call's condition.
So the first copy records the field's name in the catalog, at the cost of one change of definition.

**Versions alone were not enough, and our first fix lost a row.** An independent review listed a key anew after the switch, at version 1. That looked like an outdated copy of version 5, and a filter that matched only the original deleted it.
Asking whether the row has changed since the switch would take a slow copy for a new listing. Deleting the original would spoil a switch back. So a plain write after the switch sets a hidden field, `$detached`, and such a row is never compared.

An edit that the switch cut short has applied in the old collection, so it would wait for its own copy. Letting every such edit through, as we first did, loses an earlier edit that is also uncopied.
It goes through only if the copy is exactly one version behind. Where versions are times, it therefore fails, and the application must copy the row.

## What remains

Reads show the earlier version until the copy lands. The application has not finished that write either, so it should tell its own user of success only after `copy()`.

## Under faults

The fault suite's `aliases` scenario first failed, with the seed 15678027710664685084: a gateway's kill stopped Bounded reads for 1.011 s, where the limit is 1 s. No answer was wrong.
It shared three cores with about five other clusters and 50 Python workers, and searches took 300 ms before the fault too. We ran that seed once more, on a later commit and with those gone. It passed, and the same kill cost 0.06 s.
