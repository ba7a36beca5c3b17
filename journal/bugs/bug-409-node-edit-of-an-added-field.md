# Bug 409: Node's edits of an added field kept failing

State: fixed

Found by: an independent test of the clients.

## How it showed

Each partial update of a field that another client had added was refused, until the SDK's cache expired.

## Cause

The SDK sent it as a dynamic field. Edits never told Node of a mismatch, since they had no way to date the restarted call.

## Fix

Edits use `askToRestart` and `dateRestart`, as inserts do. A late or resent edit with field ops still gets the plain error, since a restart could append twice.

## Tests

`test_C9_node_edits_a_field_that_was_added`.

## Cost

None.
