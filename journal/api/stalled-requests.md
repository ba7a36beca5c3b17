# Stalled and oversized requests, and strangers

## The problems

Outside tests found four ways to hurt a cluster through its ports. In each, every node reported ready.

- Four calls that announced 64 MiB and sent nothing filled a gateway's memory for reads, or for deletes. We charged
  the announced length before reading, and waited for the bytes without a deadline.
- One request of 63 MiB, made of empty elements, took a gateway to 10 GB. We counted only the top-level fields of a message.
- With no token, 300 connections with 1 MB of headers each took a node to 1.4 GB. The status port had net/http's default
  limit, and headers are parsed before the token is checked.
- On loopback, a request for any `Host` was served. Our check of origins cannot see DNS rebinding, in which the hostile
  page and the node have the same origin.

Reading the code found more of the same kind. gRPC keeps a reply until its client reads it, and we had stopped charging for it by then.
A delete by filter held the deletes' memory for as long as it scanned. A template string could be used 30,000 times in one filter, and
was copied for each use. A list sent in many parts takes quadratic time to decode. Stalled reads also counted against the limit on concurrent reads.

## Why the tests missed them

Every test client was a real SDK or gRPC's own client, which cannot stall or send such messages. The fuzzers call the handlers with
small inputs, and look for panics and not for memory. The test of a flood of inserts showed that deletes have memory of their own, and
we never asked who else could call Delete. The security tests showed that a stranger is refused, and not what it costs to refuse one.

## Memory for calls

Charging only for bytes that have arrived is not enough, since a client can send 63 MiB and then stop. A timeout is not
enough either, since it can begin again. A quota for each connection is defeated by more connections, and one for each token
does nothing when the attacker and the victim share a token, or there are none.

So a full budget **evicts** calls that are waiting for their clients, least recent progress first, and refuses a new call only if that
fails. Holding memory by doing nothing is then useless. Progress means a whole piece of up to 1 MiB, so trickling is no better. Two
exceptions keep honest clients from evicting each other. Among large uploads that are moving, the one furthest along wins, so
that one always finishes. And a large call cannot evict a small one in its first 100 ms. Calls that wait for the cluster cannot be evicted,
so the ones that can wait for long, scans and deletes by filter, move to budgets of their own, and large calls must leave 32 MiB free.

A request's buffer grows fourfold when it is full. We chose that over a list of pieces, which would charge more exactly but has to
be joined, and so needs twice the request's size at the end. It allocates more than the pooled frames did: 12.9 MB against 6.1 for an
insert of 10,000 rows, client included.

An unread reply is tracked by posing as the pool of its own buffers, which gRPC returns as it sends them. Waiting in the handler would have
been simpler, but would have cost every call another wake-up and a second write. gRPC gives a server no way to reset one stream, so evicting a reply
closes its connection. A stream buffers its whole window unasked, so the window fell from 1 MiB to 64 KiB. Reading a longer piece widens it.

We wanted to use only gRPC's public API, and did not manage it. `RecvMsg` buffers a whole message out of sight. The alternative was to
parse HTTP/2 frames in a wrapper round the socket, which cannot tell which handler a stream belongs to. One method of an internal type is still
used, as an `io.Reader`, in [stream.go](../../internal/api/milvus/stream.go).

Protobuf requests over 2 KiB are measured against their descriptors before they are decoded, and the filter parser asks for memory as it goes.

## Connections

A limit that refuses new connections would let a stranger close a port by filling it. So the listener closes its oldest anonymous
connection instead, once that has had 250 ms to show a token. It does not wrap sockets, because gRPC reads faster from a bare one.
The port between nodes already allowed only 1,024 handshakes for 2 s each, and we left it. etcd opens its port between members itself, and we cannot limit it.

## Results

These are single runs on four cores, on one gateway with TLS. After each attack another client connected, searched, deleted one key and deleted 100,000.

| Attack | That took | The gateway's peak so far |
|---|---|---|
| 30,000 stalled deletes on 30 connections | 1.20 s | 535 MB |
| Then 30,000 stalled searches | 0.60 s | 720 MB |
| Then up to 20,000 calls with trailing bytes whose replies are never read, without a token and with one | 0.11 s | 764 MB |
| Then 3,000 connections with unfinished headers | 0.07 s | 891 MB |
| On a fresh gateway, 12 requests of empty elements at once, of four kinds in turn | at most 0.39 s | 617 MB |
| On a fresh gateway, 8 REST searches at once with a vector of 62 MiB | 0.09 s | 482 MB |

A stream node peaked at 140 MB under 800 connections with unfinished headers.

The cost to ordinary calls is small but not nothing. At 3,000 queries/s on 50,000 rows, in two alternating pairs of runs, the gateway used
0.297 and 0.318 ms a query before these changes and those for [costly reads](costly-reads.md), and 0.306 and 0.321 after. Query nodes used 0.147 and 0.147 before, and 0.143 and 0.150 after.
`BenchmarkOverTheWire` was too noisy on our shared machine to resolve it: a search took 66, 73 and 57 µs before, and 75, 77 and 48 after.
It makes six more allocations, and a profile puts about 2 µs in the new code.
