# Bug 402: During an alias switch, a strong read can return a taken-down row

State: open

Found by: an independent test of a marketplace's work (M1).

## How it showed, and its likely cause

- What: in the guide's change of model, gateway 1 already resolves the alias to v2 and acknowledges a delete or ban there. Gateway 2 still
  resolves it to v1, and a Strong get sent after the acknowledgement returns the row. Over 20 rows in one switch.
- Promises: P14, P15, P40, P201. The switch itself is not yet acknowledged, but the takedown is.
- Trigger: no fault. An S3 store whose requests take 30 ms. Not seen in 15 switches on a folder in memory.
- Repeats: delete 5 of 5, ban 5 of 5. Control (no switch) passed 5 of 5. With the guide's optional reverse forwarding (step 4) both passed, 1 run each.
- Cause: role/gateway/names.go AlterAlias publishes the move, and only then fences the old holder. The publisher uses the new catalog at once;
  other gateways and the old shards learn of it one read of the store later.
- Fix: two phases. Publish "moving", fence the old holder, then publish the new holder; calls under the name wait in between.
  Cheaper: a gateway fences the name's last holder before its first use of a moved name.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M1_takedown_during_a_switch`, expected to fail.
