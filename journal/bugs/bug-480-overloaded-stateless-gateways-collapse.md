# Bug 480: Overloaded stateless gateways collapse

State: open

Found by: an independent reading of the project's records (K22).

## How it showed, and its likely cause

Overloaded stateless gateways collapse: one run answered only 214 queries a second after both fixes.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K22_overloaded_gateways_refuse_only_the_excess`, expected to fail.
