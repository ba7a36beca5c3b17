# Bug 565: `retire` refuses the alias that `backup` and `restore` take

State: open

Found by: an independent test of the operator's tools.

## How it showed

After `backup ALIAS PLACE`, `retire ALIAS PLACE` says that the place has no backup of it.

## Likely cause

`backup.Retire` calls `List`, and not `ListUnder`.

## Tests

`make regression ONLY=565`. The control gives the collection's own name.
