# Bug 700: Console searches, and bytes after a gRPC request, had no bound

State: fixed

Found by: an independent reading of the project's records (K28).

## How it showed, and its cause

Both come from reading the code.

- The console's searches pass through no budget or limiter. A read token could start 200 a second, each for 30 s.
- A gRPC call kept whatever its client sent after the request, up to 64 KiB, while it was charged 16 KiB. The reads' budget holds 16,000 such calls, and so 1 GiB more than it counted.

## Fix

A console runs four searches at once, holds 64 more, and refuses the rest. Once a call has read its request, it [discards](../../internal/net/rpcserver/stream.go) any further bytes.

K28's slow readers and floods of connections remain, and we tried no fix for them. [security.md](../../docs/security.md#what-one-caller-can-take) lists both.

## Tests

`TestASearchWaitsForItsTurn` and `TestBytesAfterARequestAreNotKept`.

## Cost

Each gRPC call takes its connection's lock once more.
