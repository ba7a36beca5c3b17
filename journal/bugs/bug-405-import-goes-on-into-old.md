# Bug 405: An import goes on into the old collection after a switch or rename

State: open

Found by: an independent test of the operator's tools (O2).

## How it showed, and its likely cause

- Kind: lost data. Promise: P126 (once a switch is acknowledged no gateway writes the old collection by that name; a write under way is run again in the new one), P217.
- What happens: `import listings FILE` prints "Imported 600000 rows", exit 0. `listings` has 0 of them; over 500,000 were written to the old collection after `alter_alias` returned. The guide then has the old one dropped. The same with a swap by two renames.
- Trigger: plain use; a switch while an import runs (it also struck once with no pause of the command).
- Cause: internal/api/backup/import.go `Import.Run` resolves the name once; internal/api/admin/write.go `Server.write` and insert.go `Server.insert` write by ID, without `gateway.UnderName`, so the routing epoch does not fence them (`ban` does use it).
- Fix: send the name in `writeRequest` and `insertRequest`, wrap the context in `gateway.UnderName`, and stop with a clear error on `ErrNameMoved` ("import again").

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O2_import_by_a_name_does_not_write_to_its_former_holder`, expected to fail.
