# Bug 40: a proxy holds an insert that has no send time

State: shown impossible

Found by: the independent review of 624ed7e.

## How it showed

A proxy held a REST insert until its client had timed out and the row had been taken down. It then delivered it, and kept the connection open. The row came back.

## Cause

Nothing in the request dates it. These two histories look the same to every node:

| Time | History 1 | History 2 |
|---|---|---|
| 0 s | The proxy's connection to the gateway is idle | The same. A client sends the insert, and the proxy holds it |
| 1 s | A takedown of the key is acknowledged | The same. The client has timed out |
| 2 s | A client lists the row again, and the proxy forwards the insert | The proxy forwards the insert |
| Later | The proxy keeps the connection open, and reads the reply | The same |

The gateway receives the same bytes at the same times. In history 1 the insert is a new write of a deleted key, and must apply. In history 2 it must not.

A question to the client would tell them apart only if stock clients answered it and proxies did not. HTTP/1.1 has none: an interim reply needs no answer, curl follows no redirect unless told to, and the proxy acknowledges TCP itself. Waiting longer for the close only moves the limit, since the proxy need never close.

## Fix

What can be told apart is closed. The write does not apply if the close follows within 25 ms ([bug 29](bug-029-rest-insert-in-a-balancer.md)), if the gateway itself was paused, or if it has a send time. Every stock SDK sends one.

A REST client gets the full promise by setting `client-request-unixmsec`. [Compatibility](../../docs/guide/retries.md#what-cannot-be-told-apart) says so, and lists the other such cases: see [bug 32](bug-032-identical-retries.md) and [bug 39](bug-039-async-takedown.md).

## Tests

`test_rest_insert_held_by_a_proxy_that_stays_connected` is expected to fail with no send time, and passes with one.

## Cost

None.

## Review

An independent review agrees. The request has no date, the proxy ends TCP itself, and no reply obliges a stock HTTP client to speak again.
Refusing every undated insert of a deleted key would close it, and would stop every relisting over REST.
