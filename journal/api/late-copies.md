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

- A key that is taken down only in the successor, after the switch, still has a live original. A later plain copy lists it again. A ban holds.
- After a canary, a takedown in the old collection can fall between a copy's check and its write. The next switch of an alias names the key, but a rename does not once the old collection has no alias.
- A delete is on record only within the horizon.

## Not built: a stamp on each row

Bugs 958 and 877 need a recorded fact. None of this design is in the product.

- A hidden field `$stamp` is added, as `$written` is, when a collection gains a successor or is forced. It holds a random number that every write renews, and the catalog version of the row's last listing, which edits keep. A leader that patches a row again must renew the number.
- A copy takes its original's stamp if it passes `compare` when it is written. Equal stamps vouch for a copy. Otherwise every field is compared, and a missing dynamic field counts as null (958).
- A returning replica's delete removes a row unless it was listed after the force (877). That replaces `shard/returned.go` and `deleteLate`, but not for collections that were forced before they had the field.
- Query nodes count rows and sum a hash of key and stamp in 16,384 buckets. The switch reads only the buckets that keep differing, and follows later changes as it does now.
- Catalog versions mean nothing in another cluster, so a restore must reset that half of the stamp. A restore into an existing collection must allow for the field being in only one of the two schemas.
