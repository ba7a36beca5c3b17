# Bug 846: The new program cannot restore through a gateway of 9c5d3a5

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

The changelog says to run operators' commands with the new program. Until the gateway is upgraded, or after it goes back, every restore fails:
`collection "c" was written by a newer release: json: unknown field "GivenTTL"`, or `"Beside"` for a copy. Nothing is changed, and the old program's restore works.

## Cause

The fixes of bugs 761 and 762 send those fields in every `create`. A new gateway clears them below version 34, and an old one refuses them.

## Fix

The command asks for the cluster version, and leaves those fields out below 34.

## Tests

`test_new_program_restores_through_a_gateway_of_the_last_release`.

## Cost

One more call for each restore.
