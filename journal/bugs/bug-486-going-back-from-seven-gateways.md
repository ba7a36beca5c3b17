# Bug 486: Going back from seven gateways to six fails running iterators

State: fixed

Found by: an independent test of the log and the gateways (L6).

## How it showed, and its cause

- Kind: other promise. P34, and docs/design/read-replicas.md ("switches once ... its older iterators have ended"). 2 of 2 runs; control (eight to seven) 2 of 2.
- It happens by itself a day after a gateway was stopped. The test shortens that with `tidewater horizon 10s`.
- Cause: internal/cluster/serving/mode.go, `followMode`, looks only at its own pins, and a stateless gateway has none. `forwardPage` asks only the new layout, and the hosts drop their pins when they go idle.

## Fix

A stream node keeps its replica until its pins have ended, and gateways find it as in [bug 483](bug-483-seventh-gateway-fails-pages-running.md).

## Tests

`test_L6_iterator_goes_on_when_a_stopped_gateway_is_forgotten`.

## Cost

A former host follows the logs for up to five and a half minutes after the last page.
