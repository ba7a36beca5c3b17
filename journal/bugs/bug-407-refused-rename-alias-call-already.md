# Bug 407: A refused rename or alias call has already deleted and banned rows

State: open

Found by: an independent test of a marketplace's work (M5).

## How it showed, and its likely cause

- What: the name has a ban of key 7. The call is `refused` for database.max.collections or the limit of 64 aliases. The collection has lost row 7, and the key is banned there.
- Promises: P5, P7. Trigger: plain use at a limit.
- Repeats: 15 of 15. Control 5 of 5.
- Cause: role/gateway/names.go takeFreeName and AlterAlias run copyBans before CheckRoom and AddAlias can refuse.
- Fix: try the change on a copy of the catalog first. Report any later failure as unknown.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M5_a_refused_change_of_name`, expected to fail.
