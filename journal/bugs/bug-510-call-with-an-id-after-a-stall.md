# Bug 510: A new create, rename or switch with a retry ID is stopped after a gateway stalls

State: open

Found by: a check of the fix of bug 474.

## How it showed

A gateway was paused while an alias was created. A switch with a retry ID was then sent to it, and ended as `outcome unknown` with nothing changed. By the code, Node's calls fare the same.

## Likely cause

The gateway cannot tell which changes of its stall came before the call. A call with an ID takes no challenge, so its first attempt may have applied at another gateway and been undone since.
The catalog keeps no ID of a create, and only the last of each other change to a collection, so it cannot rule that out. No fix has been tried.

## Tests

`test_switch_with_a_retry_id_that_waits_for_a_stalled_gateway`, expected to fail.
