# Bug 1580: a gateway that makes few calls keeps asking a stopped node

State: fixed

Found by: the rig's `stolen` scenario.

## How it showed

While a query node was stopped for 150 ms, searches lost 20 ms in each round until it woke, and some rounds lost 60 ms. The worst took 128 ms. Every answer was right.

## Cause

A late node counted as silent only if some other reply had come in the last 5 ms. At 33 searches a second that is rare. The hedge then won at 22 ms, before the look at 40 ms that would have blamed the node.
For the same reason a node whose backup was being passed over was not hedged until 60 ms.

## Fix

A node that has answered nobody by the time its backups have is [passed over](../../internal/cluster/fanout/hedge.go). One that has answered nobody for a hedge delay is hedged within the budget, whatever its backups' health.
[The journal](../cluster/stopped-nodes-on-the-rig.md) has the figures and the cost.

## Tests

`TestAQuietGatewayPassesOverANodeThatLostAHedgeInSilence` and `TestAStoppedNodeIsHedgedOnTimeThoughItsBackupIsSuspected`.
