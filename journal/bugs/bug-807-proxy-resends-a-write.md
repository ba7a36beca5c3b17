# Bug 807: A proxy's own resend of an insert undoes a takedown

State: open

Found by: an independent review, as part of K8.

## How it showed

A proxy forwarded an insert from pymilvus, and sent it again after the row's takedown. The row came back.
With a retry ID, it stays down.

## Cause

The client has seen no failure, so it answers the challenge as a new call does. An undated REST resend is not challenged at all, and equals the held request of [bug 40](bug-040-held-request-without-a-send-time.md).

## Fix

None is in place. The proxy's copy has the first attempt's send time, so we tried naming each attempt by its client, send time and content. A shard applies one name once, whichever gateway sends it.
That passed the case, and lost listings. A client's clock may tick only every 15.6 ms, as Python's did on Windows. If it lists a row, sees it taken down and lists it again within one tick, it sends the same bytes as the proxy does.
With such a clock, 33 of 40 relistings were acknowledged and not stored. Without the change, none was.

Refusing the copy would lose nothing, and would fail only those relistings. It was not built. The copy may reach another gateway, so the log would have to record each write's send time beside its fingerprint.
A resend with no send time has the same bytes as a relisting at any speed.

## Tests

`test_proxy_resends_an_insert_by_itself` is expected to fail.
