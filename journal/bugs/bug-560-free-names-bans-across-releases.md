# Bug 560: Bans that are imported under a free name are lost during a rolling upgrade

State: open

Found by: an independent test of the operator's tools.

## How it showed

`bans copy` to a name that no collection has succeeds, and the name's next holder shows the banned row. The version has not been raised. There are two orders:

1. A new gateway drops an alias, one of 9c5d3a5 imports bans under it, and a new one gives the name out.
2. A collection is renamed, a new gateway imports bans under its first name, and one of 9c5d3a5 gives the name out.

## Likely cause

`gateway/bans_names.go` changes what the links mean without asking `Allows(compat.Fenced)`. 9c5d3a5 imports into the name's own ledger, which the marker link hides. The new program imports into `NAME~imports…` with no link to it, so 9c5d3a5 never reads it.

## Tests

`make regression ONLY=560`. The control uses the new program throughout. It needs that release's program in `TIDEWATER_9C5D3A5`, and is skipped without it.
