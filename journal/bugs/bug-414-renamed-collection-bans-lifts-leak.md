# Bug 414: A renamed collection's bans and lifts leak into its old name, which can empty a live collection

State: open

Found by: an independent test of the operator's tools (O11).

## How it showed, and its likely cause

- Kind: lost data, and a banned key returns. Promises: P103, P108, P128, P218, P214.
- What happens (plain use, exit 0 and no warning each time):
  1. Ban 7 in `listings`; rename it `evidence`; create `listings` (7 is refused there); lift 7 in `evidence` only. Drop `listings` and create or restore it: **7 can be written**.
  2. Rename `listings` to `v1`, alias `listings`, switch to `v2`. Empty `v1`, whose deletes are bans, and drop it. `v2` is intact. Later `drop_alias` and `create_alias("v2", "listings")` **deletes and bans every row of v2**. Any ban made in v1 after the switch does the same to its key. With a new collection `listings` in place of the alias, backup, drop and restore gives **0 of 10 rows**, "banned", exit 0.
  3. Build `staging`, rename it `listings`. `bans sync` (or `bans copy X staging`) with bans of another cluster's `staging` **deletes those rows from `listings`**.
- Cause: the ledger `bans/NAME/` is both the name's and, for ever, that of the collection first created under it (`Collection.RecordName`). Once the name is free again, `Gateway.Bans` (internal/role/gateway/bans.go) unites that ledger with the last holder's link, and `prepareRecords` and `takeFreeName` (names.go) copy it. `banHolder` (bans_import.go) sends a free name's imports to `RecordOwner`.
- Fix: give a collection a ledger of its own (`NAME~suffix`) when it is renamed, or always; failing that, read only the links once a name has had a later holder, and never import a free name's bans into the renamed collection.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O11_lift_in_a_renamed_collection_spares_the_bans_of_its_old_name`, `test_O11_ban_in_a_renamed_collection_spares_the_rows_under_its_old_name`, `test_O11_sync_of_a_free_name_deletes_no_row_of_another_collection`, expected to fail.
