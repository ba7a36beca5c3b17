# Bug 10: a killed restore opened with a deleted row

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The gateway that ran the last step stalled. A row was taken down, and the operator killed the command. Ten seconds later the gateway went on, and opened the copy with that row.

## Cause

The gateway opened the copy whether or not its caller was still there, and however old its last replay of deletes was.

## Fix

Inside the edit of the catalog that [opens](../../internal/api/admin/restore.go) the copy, the gateway checks that the command is still waiting, and that the
replay began under 3 s ago. Otherwise it stops, or replays again.

That alone only narrows the window, since a process can stall just after the check. So a call that has waited 5 s for the opening
[returns](../../internal/role/gateway/gateway.go) the restore to its loading phase before it is refused. The stalled gateway then loses the race for the catalog's next
version, and must replay again. A client that was told that the copy is being restored therefore never sees a row that was deleted before.

If a gateway stalls between the check and the write, and no client calls, the copy still opens late. It serves no read until the deletes that it missed have been replayed:
see [bug 140](bug-140-stalled-opening.md).

## Tests

`TestAKilledRestoreDoesNotOpen` and `test_killed_restore_does_not_open_with_a_deleted_row`. `test_killed_restore_whose_opening_write_stalls` stalls the gateway between the check and the write.

## Cost

A restore whose last step always takes over 5 s cannot finish while clients keep calling the copy. It usually takes tens of milliseconds.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
