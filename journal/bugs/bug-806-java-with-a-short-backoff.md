# Bug 806: Java's retry undoes a takedown if its backoff was shortened

State: open

Found by: an independent review, as part of K8.

## How it showed

A Java client set `initialBackOffMs` to 1. Its insert applied, the reply was lost, and the row was taken down. The SDK's retry brought the row back.
With the default of 10 ms, the row stays down.

## Cause

A challenge tells a retry from a new call by how long the client sleeps before it returns. This retry sleeps less than a new call does by default, and the request does not give the setting.

## Fix

No server can tell these two apart. In both, an insert applies, the row is taken down, and the same insert arrives with a new send time. Sent back, it returns after 3, 9 and 27 ms.

| | `initialBackOffMs` | What happened |
|---|--:|---|
| Must apply | 3 | The first call returned, and the seller listed the row again |
| Must not | 1 | The first reply was lost, and the SDK resent the call |

Refusing whatever returns in under 10 ms would stop every relisting by such a client, and would not be enough. With a setting of 4 the retry returns after 12 ms, as a new call does by default on a link of 2 ms.
We ran the case with 4, and the row came back.

## Tests

`test_java_resends_an_insert_after_a_short_backoff` is expected to fail.
