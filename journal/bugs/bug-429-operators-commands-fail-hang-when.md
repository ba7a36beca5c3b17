# Bug 429: Operators' commands fail or hang when another gateway fails

State: open

Found by: an independent test of the operator's tools (O21).

## How it showed, and its likely cause

- Kind: crash or hang. Promises: P53 (a takedown resumes in 3 s with one node killed or paused), P104.
- What happens: just after gateway-1 is killed, `ban c 7 --node GATEWAY-2` fails. If gateway-1 is paused, `ban` and `backup` are still waiting after 20 s, while gateway-2 takes deletes. The first call has no deadline in the code.
- Trigger: the command starts before etcd has noticed the fault.
- Cause: cmd/tidewater/operator.go `atGateway` takes the first gateway in the list of members, not the node that was named, and never another. `Client.Describe` (internal/api/admin/write.go) has no timeout or retry.
- Fix: prefer the named node if it is a gateway; give short calls a deadline, and move to the next gateway on failure. That would also mend part of K23.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O21_command_at_a_healthy_gateway_outlasts_the_loss_of_another`, expected to fail.
