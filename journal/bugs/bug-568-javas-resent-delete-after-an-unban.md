# Bug 568: Java's resent delete erases a later listing where deletes are bans

State: open

Found by: an independent test of the operator's tools.

## How it showed

With `tidewater.deletes_are_bans`, send the delete `id in [1]` with Java's user agent. Lift the ban, list the key again, and resend the delete. The new row is erased and banned. A plain gRPC client stood in for the SDK. This is the part of bug 464 that its fix left.

## Cause

`pastedByJava` in `milvus/write.go` sends such a ban to `deleteUnguarded`. A plain delete with the same bytes is guarded.

## Why it is open

Two histories have the same bytes. In each, a delete bans key 1, the ban is lifted and the key is listed again.
In one, the SDK then resends the filter `id in [1]`. In the other, a moderator takes the new listing down by `ids`, which the SDK sends as `id in [1]`.
The second cannot answer a challenge, so any guard refuses it. It is the ordinary way to take a listing down, so the takedown wins.

Every other spelling of the filter is guarded (bug 555), and so is a call with a retry ID.

## Tests

`make regression ONLY=568`. The control's deletes are plain, and its resend is stopped.
