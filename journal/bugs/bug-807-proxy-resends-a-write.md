# Bug 807: A proxy's own resend of an insert undoes a takedown

State: open

Found by: an independent review, as part of K8.

## How it showed

A proxy forwarded an insert from pymilvus, and sent it again after the row's takedown. The row came back.
With a retry ID, it stays down.

## Cause

The client has seen no failure, so it answers the challenge as a new call does. An undated REST resend is not challenged at all, and equals the held request of [bug 40](bug-040-held-request-without-a-send-time.md).

## Fix

None was tried. Refusing every exact repeat would stop it, and would also stop a client from listing a row again unchanged.

## Tests

`test_proxy_resends_an_insert_by_itself` is expected to fail.
