# Messages between nodes

On small virtual machines a message can cost more CPU than a search, so the transport is judged by CPU
per round trip first, and by latency second: a query has 80 ms to spend.

## Framed TCP against a gRPC stream, and how long to linger

`go test -run - -bench Echo -benchtime 2s ./internal/net/transport` makes 600-byte calls at a fixed rate over
loopback, both ends in one process with `GOMAXPROCS=4`. The gRPC side was one long-lived stream with a raw
codec, fixed windows and one message a call; it is in commit 27b37e9, and has since been removed. The
machine was busy (load 13 to 27 on 32 cores). Process CPU a call in µs, two runs each:

| Calls a second | 500 | 1,500 | 5,000 | 20,000 | 80,000 | Median trip at 5,000 |
|---|---|---|---|---|---|---|
| gRPC stream | 464, 431 | | 182, 210 | 73, 77 | 26, 26 | 0.15 ms |
| TCP, no linger | 349, 424 | | 196, 200 | 63, 62 | 18, 16 | 0.15 ms |
| TCP, 0.5 ms | 372, 298 | 304, 257 | 73, 68 | 28, 25 | 9.5, 8.5 | 0.75 ms |
| **TCP, 1 ms** | 402, 334 | 157, 176 | 78, 71 | 29, 28 | 9.4, 8.9 | 0.76 ms |
| TCP, 3 ms | 289, 288 | 111, 132 | 57, 62 | | | 1.8 ms |
| (the pacing loop alone, included above) | 75-131 | 70-82 | 46-76 | 10-20 | 4-5 | |

What this says:

- We expected framing to beat gRPC by itself. It hardly does: with no linger the two are level at 5,000
  calls a second. The cost is waking threads, about 250 µs for a lone round trip, and batching is what
  removes it. gRPC with our own batches inside its messages was not measured, and might come close. Plain
  TCP stays because the batching would be ours either way, as would the liveness rule below.
- Half a millisecond and one millisecond give the same latency, as expected if an idle Go process rounds
  sleeps up to a millisecond. The longer one also batches at 1,500 calls a second, so it was chosen.
- 3 ms is cheaper still on links that carry a few thousand calls a second. But a strong query or a write
  crosses several links in turn, so that choice needs the whole system's benchmark.

A wrong turn: the benchmark first subtracted the pacing loop's CPU, and reported negative costs, since
the two share wake-ups. It now prints both. Calls of 1 MiB, one at a time, moved 1.18 GB/s.

A busy node now also sends all its calls on [one clock](batching.md).

## Noticing that a peer is gone

TCP is no help: a paused process's kernel still acknowledges, and after a partition the retransmission
timer has backed off for seconds. Regular pings would cost gateways times query nodes, for ever.
[pulse.go](../../internal/net/transport/pulse.go) instead pings only after half a second of silence *while
something is owed*, and gives up at 1.5 s (4 s on the bulk lane, where a break throws away long jobs). A
receiver that hears without speaking says so unasked, because a ping may be stuck behind a long queue.
Silence is counted in ticks, so that a node which was itself paused does not blame its peers.

A peer that is down fails calls at once, while a dial is tried every 50 ms, each for half a second at
most, for as long as anybody is sending.

## Holes closed on paper

- A broken call and a refused one are both `Unavailable`, but a write must know which it was. The first
  had an error of its own, until we saw that nothing read it: writes travel as messages, and count their own doubts. A reply
  that cannot be queued still breaks the connection, since answering `Overloaded` would claim that the call was refused.
- When a paused node wakes, its kernel's backlog holds connections that the dialler has given up on.
  Dials are numbered, so an old one cannot displace the live one, and a new one waits for the last
  one's handlers, which keeps a lane in order.
- A failpoint that dropped one call and then healed would leave that call waiting for ever on a healthy
  connection, which TCP never does. A connection that has dropped bytes therefore breaks when it heals.
