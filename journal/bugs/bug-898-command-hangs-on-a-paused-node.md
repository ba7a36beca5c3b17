# Bug 898: A command hangs if the node that it names is paused

State: open

Found by: an independent test of the fix of 860.

## How it showed

`import`, `export` and `ban` said nothing for at least 40 s.

## Cause

`AnyGateway` calls `Members` with no timeout.

## Fix

None yet, for lack of time. A timeout of about 10 s should do.

## Tests

`test_command_ends_if_the_node_that_it_names_is_paused`.
