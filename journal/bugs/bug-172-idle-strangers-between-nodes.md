# Bug 172: idle strangers kept nodes from connecting to each other

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

With no certificate, somebody kept 3,500 silent connections open to the log nodes. A gateway that was restarted meanwhile could reach no leader, and every takedown through it failed.

## Cause

The port took 1,024 connections for 2 s each, and left the rest in the kernel's backlog. A node that dials gives up after 2 s, so it never reached the front.

## Fix

The port has the same [limits](../../internal/net/connlimit/connlimit.go) as the others: the oldest anonymous connection makes way for a new one after 250 ms. A backlog of 4,096 is then passed in a second.

## Tests

`test_idle_strangers_on_the_ports_between_nodes`.

## Cost

If over 1,024 honest nodes are in their handshakes with one node, one that takes over 250 ms may be closed, and dials again. A stranger who overflows the kernel's backlog still delays new connections.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) measured storms of honest connections.
