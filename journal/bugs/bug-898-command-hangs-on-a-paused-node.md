# Bug 898: A command hangs if the node that it names is paused

State: fixed

Found by: an independent test of the fix of 860.

## How it showed

`import`, `export` and `ban` said nothing for at least 40 s.

## Cause

`AnyGateway` calls `Members` with no timeout.

## Fix

`Client.Members` gives up after 10 s, and the error says to name another node.

## Tests

`test_command_ends_if_the_node_that_it_names_is_paused`.
