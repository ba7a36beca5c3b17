# Bug 893: A busy cluster can refuse an upsert by a key's only writer

State: open

Found by: one failure of the control of bug 848's case.

## How it showed

48 threads each deleted a key and then upserted it for 15 s, on three cores. One upsert was refused: "a delayed or resent write must not undo a later one". No row had expired.

## Cause

Unknown. A stall of the client or the gateway may have dated the call before the same writer's last one, as in bug 155. We did not reproduce it.

## Fix

None yet.

## Tests

`test_purge_refuses_no_new_write_of_an_expired_key[live]`. It was that control, and its assertion is unchanged. It usually passes, and 848 now has no control that must.
