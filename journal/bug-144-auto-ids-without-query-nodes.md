# Bug 144: a gateway's first insert with auto IDs needs the query nodes

State: open

## How it showed

Both query nodes were killed. Inserts with auto IDs went on through the gateway that had taken one before, and failed through the other.

## Cause

The fix for [bug 14](bug-014-auto-ids-overwrite-rows.md) brought this in. A gateway reads which rows lie in a block of IDs before it gives any out, and only the query nodes can answer for sealed rows.
The insert is refused, where it could once overwrite a row.

## Fix

There is none yet. A gateway could check its spare block as soon as it reserves it, which would leave only the gateways that start during the outage.

## Tests

`test_auto_id_inserts_go_on_without_the_query_nodes`, which is expected to fail.

## Cost

None, since nothing has changed.
