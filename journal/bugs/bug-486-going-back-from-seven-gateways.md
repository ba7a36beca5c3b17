# Bug 486: Going back from seven gateways to six fails running iterators

State: open

Found by: an independent test of the log and the gateways (L6).

## How it showed, and its likely cause

- Kind: other promise. P34, and docs/design/read-replicas.md ("switches once ... its older iterators have ended"). 2 of 2 runs; control (eight to seven) 2 of 2.
- It happens by itself a day after a gateway was stopped. The test shortens that with `tidewater horizon 10s`.
- Cause: internal/cluster/serving/mode.go, `followMode`, looks only at its own pins, and a stateless gateway has none. `forwardPage` asks only the new layout, and the hosts drop their pins when they go idle.
- Fix: hosts linger while they have pins, and `forwardPage` asks the former hosts.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L6_iterator_goes_on_when_a_stopped_gateway_is_forgotten`, expected to fail.
