# Bug 567: The first create in a half-upgraded cluster makes every old node exit

State: open

Found by: an independent test of the operator's tools.

## How it showed

Start a cluster of 9c5d3a5, and create nothing. Upgrade its gateway, and create a collection. The active version becomes 34 for good, the create fails, and the old nodes exit with "this release cannot join the cluster".

## Likely cause

`catalog/ledger.go` gives the first catalog `compat.Newest`, whatever the live nodes support.

## Tests

`make regression ONLY=567`. The control has a collection from before the upgrade. It needs that release's program in `TIDEWATER_9C5D3A5`, and is skipped without it.
