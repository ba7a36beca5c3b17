# Bug 2141: A forwarded versioned delete removes a newer row

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

`old` forwards its takedowns to `new`, and a canary alias has been switched. An upsert at version 3 under the canary is acknowledged. A late delete at version 2 under the other alias then removes that row from `new`, and the last switch succeeds without it. The same happens after the whole switch, if a consumer still writes to `old` by name. The key need not have a row in `old`.

The promise is in event-streams.md: a delete at version V removes a row of version R only if V > R, and a key ends in the state of its highest version.

## Cause

`takeDownIn` (internal/role/gateway/forward.go) passes on the version but no condition, so only the old collection's row is ever compared.

## Fix

Once an alias has been switched, a forwarded versioned delete is [judged by the successor's own rows](../../internal/role/gateway/forward_versioned.go), with a condition that catches a row which arrives meanwhile. A tie goes to the delete.

Such a delete costs one more Strong read. Before the switch, and where deletes are bans, it is forwarded as it was.

## Tests

`test_a_forwarded_versioned_delete_spares_a_newer_row`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
