# Bug 445: A conditional delete that is cut short is never forwarded

State: open

Found by: an independent test of a marketplace's work (M11).

## How it showed, and its likely cause

- What: under forwarding, a delete by filter with if_unchanged_since applies in v1; its caller then disconnects, or its gateway dies.
  The repeat finds no row and succeeds. v2 keeps the row, which shows after the switch.
- Promises: P127, P201.
- Trigger: a timeout or a gateway's crash between the two writes. The test widens that moment by pausing the other gateway briefly.
- Repeats: 10 of 10. Control (the same disconnection, with no condition) 5 of 5.
- Cause: role/gateway/routing.go sendByName writes its own collection first if Condition.FromClient, and forwards second, on the caller's context.
  journal/api/aliases-and-rename.md rejects this very order for other deletes.
- Fix: forward first here too, with the repair that K4 needs; or refuse conditional deletes while forwarding. context.WithoutCancel mends only the timeout.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M11_conditional_delete_that_is_cut_short_while_forwarding`, expected to fail.
