# Bug 72: a brief flood disabled etcd's peer port for good

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With no certificate, somebody opened 5,000 connections to the port between etcd's members, and closed them again. A meta node that
restarted afterwards never became ready.

## Cause

That port was etcd's own listener. It took any number of connections, and its accept loop ended for good when the process ran out of file descriptors.

## Fix

etcd no longer listens. The meta role [serves etcd's peer handler](../../internal/cluster/meta/peerport.go) itself, behind the connection
limits that the other ports have: 128 connections that have shown no certificate, of which the oldest makes way for a new one.
Its accept loop outlasts a lack of file descriptors. The port also checks `Host` now, on a node that listens only on loopback.

## Tests

`test_stranger_on_the_etcd_peer_port`.

## Cost

None known. The port and the protocol on it are the same.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
