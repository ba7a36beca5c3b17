# Bug 568: Java's resent delete erases a later listing where deletes are bans

State: open

Found by: an independent test of the operator's tools.

## How it showed

With `tidewater.deletes_are_bans`, send the delete `id in [1]` with Java's user agent. Lift the ban, list the key again, and resend the delete. The new row is erased and banned. A plain gRPC client stood in for the SDK. This is the part of bug 464 that its fix left.

## Likely cause

`pastedByJava` in `milvus/write.go` sends such a ban to `deleteUnguarded`. A plain delete with the same bytes is guarded.

## Tests

`make regression ONLY=568`. The control's deletes are plain, and its resend is stopped.
