# Bug 445: A conditional delete that is cut short is never forwarded

State: fixed

Found by: an independent test of a marketplace's work (M11).

## How it showed, and its cause

- What: under forwarding, a delete by filter with if_unchanged_since applies in v1; its caller then disconnects, or its gateway dies.
  The repeat finds no row and succeeds. v2 keeps the row, which shows after the switch.
- Promises: P127, P201.
- Trigger: a timeout or a gateway's crash between the two writes. The test widens that moment by pausing the other gateway briefly.
- Repeats: 10 of 10. Control (the same disconnection, with no condition) 5 of 5.
- Cause: role/gateway/routing.go sendByName writes its own collection first if Condition.FromClient, and forwards second, on the caller's context.
  journal/api/aliases-and-rename.md rejects this very order for other deletes.

## Fix

A forward goes on when its caller has left. If it fails, or its gateway dies, the switch deletes the row. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_M11_conditional_delete_that_is_cut_short_while_forwarding`, `test_the_switch_deletes_only_what_was_taken_down` and `test_the_last_step_of_a_switch`.
