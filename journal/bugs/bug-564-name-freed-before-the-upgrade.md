# Bug 564: A name that 9c5d3a5 freed still gets a renamed collection's later bans and lifts

State: open

Found by: an independent test of the operator's tools.

## How it showed

Under 9c5d3a5, ban a key in `listings`, rename it to `archive`, and create and drop another `listings`. Upgrade and raise the version. Lift the ban in `archive`, and ban another key there. A new `listings` takes the banned key, and refuses the other.

## Likely cause

Links that 9c5d3a5 left have no marker, so `freeNameLedgers` adds the ledger that is called after the name, which `archive` owns. The catalog's record of moves could tell who held the name last.

## Tests

`make regression ONLY=564`. The control drops the collection after the upgrade. It needs that release's program in `TIDEWATER_9C5D3A5`, and is skipped without it.
