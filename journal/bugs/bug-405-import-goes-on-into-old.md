# Bug 405: An import goes on into the old collection after a switch or rename

State: fixed

Found by: an independent test of the operator's tools (O2).

## How it showed, and its cause

- Kind: lost data. Promise: P126 (once a switch is acknowledged no gateway writes the old collection by that name; a write under way is run again in the new one), P217.
- What happens: `import listings FILE` prints "Imported 600000 rows", exit 0. `listings` has 0 of them; over 500,000 were written to the old collection after `alter_alias` returned. The guide then has the old one dropped. The same with a swap by two renames.
- Trigger: plain use; a switch while an import runs (it also struck once with no pause of the command).
- Cause: internal/api/backup/import.go `Import.Run` resolves the name once; internal/api/admin/write.go `Server.write` and insert.go `Server.insert` write by ID, without `gateway.UnderName`, so the routing epoch does not fence them (`ban` does use it).

## Fix

Each batch carries the name that it was sent to, so it obeys the rule of bug 401. When the name moves, the command stops and says to import all the rows again.
It does not follow the name, since the new holder lacks the rows already done.

## Tests

`test_O2_import_by_a_name_does_not_write_to_its_former_holder`.

## Cost

The definition, a few kilobytes, goes with each batch of 2 MiB.
