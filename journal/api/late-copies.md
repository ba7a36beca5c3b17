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

## Cost

Such a write makes two Strong reads, and a dry run if some key lives in neither collection. It fails while the old collection cannot be read. This was not timed.
Writes through an alias pay nothing. A program that relists by the successor's own name must use the alias, or drop the forwarding property.

## What is left

- After a canary, a key may be listed again in the old collection, copied, and taken down in the successor alone. A second plain copy then lists it again. A ban holds. [Stamps](row-stamps.md) stop the other late copies of keys that only the successor took down or let expire.
- After a canary, a takedown in the old collection can fall between a copy's check and its write. The next switch of an alias names the key, but a rename does not once the old collection has no alias.
- A delete is on record only within the horizon.
