# Late copies: the name that a write uses says what it is

## The problem

A plain copy that landed after a [switch](change-of-model.md) brought back a row that had been taken down (bugs 911 and 1060).
It leaves the same rows as an honest relisting, so no later comparison can tell them apart. But a copy is sent to the successor's own name, and a listing to the alias.

## Options

| Option | Verdict |
|---|---|
| Have a later switch refuse every row with no original | Tried for bug 911. It refuses an honest relisting |
| Store with each row the name that wrote it | Not built. The row would show until the next switch, and there may be none |
| Skip the row, as for a conditional copy | Not built. A plain write's caller does not look for skipped keys, so a real listing would be lost in silence |
| **Refuse the write, and name the keys** | Chosen. It needs no new format |

The check runs each time the write is sent under a definition, so a copy that the switch overtakes is checked too.
It applies while the successor has an alias that it took over, unless it has been renamed to a name of the old collection, which the application uses.
If that alias is dropped, it applies while the old collection has one ([bug 1329](../bugs/bug-1329-copy-after-a-dropped-canary.md)).

## Cost

Such a write makes two Strong reads, and a dry run if some key lives in neither collection. It fails while the old collection cannot be read. This was not timed.
Writes through an alias pay nothing. A program that relists by the successor's own name must use the alias, or drop the forwarding property.

## A repeated copy after a canary

A key that the old collection has listed since the switch must be copied, even if the successor has a delete of it on record. But the successor may also have taken it down after that listing ([bug 1323](../bugs/bug-1323-repeated-copy-after-a-canary.md)).

| Option | Verdict |
|---|---|
| Refuse every key that the successor has deleted | It would refuse the guide's own copy of a relisted key, whose delete was forwarded |
| Compare the listing's time with the delete's | They are from two collections' clocks, and a relisting may follow its delete by a millisecond |
| Tell forwarded deletes from the successor's own | It still cannot say whether the listing came before such a delete |
| **A listing stores the time in the successor's logs** | Chosen. The leader then judges the copy as it does an import of that age |

An expiry has no time in the log, and its purge may come at any moment ([bug 1330](../bugs/bug-1330-repeated-copy-renews-a-row.md)).

| Option | Verdict |
|---|---|
| Count a purge since the listing | A relisting of an expired key would be refused whenever the purge fell between it and its copy |
| Compare the expired row's stamp with its original's | An edit gives it a new stamp, and a purge removes it |
| **Ask the leader whether the key was written since the listing** | Chosen. A row that was written later and no longer shows has ended later |

## A copy that races a takedown

A takedown could fall between a copy's check and its write ([bug 1328](../bugs/bug-1328-copy-races-a-takedown.md)).

| Option | Verdict |
|---|---|
| Have a rename name such a key | The row would show through the canary until then |
| Check again after the write, and delete | It would show for a moment, and for good if the gateway died |
| Make the write's guard strict | That counts purges too, and goes by an estimate of the call's age, so it would refuse true copies |
| **The leader leaves out a key that was taken down after the check** | Chosen. It is the rule of an import, except that the rows are listed at the time of the write |

The caller is not told. The takedown came during its call, so the outcome is that of the copy followed by the takedown.

## After the original's drop

The successor has a record of every takedown that was forwarded, so the check can outlive the original ([bug 1324](../bugs/bug-1324-copy-after-its-originals-drop.md)). It covers only the keys that were down at the drop.
Covering later ones would stop an application from ever deleting and relisting by the collection's own name.

## What is left

- [No server can tell](../bugs/bug-1325-late-copy-with-no-original.md) a copy from a listing once the operator has ended the relation, or has declared none.
- A delete is on record only within the horizon.
