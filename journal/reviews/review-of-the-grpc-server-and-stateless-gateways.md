# An independent review of the gRPC server and stateless gateways

It read `net/rpcserver`, the hedging machine, the timers that follow pressure, the turnstile, the hand-written search codec, and the path from a stateless gateway to its read replicas.
Its clusters ran on three or four cores that other work shared, unless it says otherwise.

## What broke

- [Bug 320](../bugs/bug-320-suspended-stateless-gateway-undoes-a-takedown.md): an insert that a suspended stateless gateway held could undo a takedown.
- [Bug 322](../bugs/bug-322-first-write-through-a-stateless-gateway-refused.md): a new collection's first write could be refused after 5 s.
- [Bug 309](../bugs/bug-309-starved-read-replica-delays-strong-reads.md) got its hedge, but stays open. A trace did not bear out its supposed cause. With a replica in each gateway, the same scenario also missed its limit on shared cores, at 87 and 104 ms.

## What was run

| Check | Result |
|---|---|
| `stateless-` with `random`, `store-faults`, `clocks`, `late-retries`, `lost-majority`, `rolling-restart`, `handoff-races` and `one-of-each` | Passed |
| `stateless-storm-on-the-log`, with TLS, tokens and the race detector | Passed, in 97 faults |
| `stateless-long-faults`, twice with one seed | **Failed promise 9 both times**, at different faults: strong queries stopped for 1.57 s, and then inserts for 1.58 s and bounded searches for 1.2 s. No answer was wrong. It still needs a run on quiet cores |
| `proxy-retries`, twice with one seed | **Failed promise 9 both times**: bounded queries stopped for up to 1.24 s. So did 91741766, even with no fault. No answer was wrong. It too needs quiet cores |
| `back-pressure` | Passed |
| `flood` | Passed once it had been changed; see below |
| Twelve stateless gateways that pool their samples: 200,000 hard rows, 400 queries a second, four quiet cores | Recall 0.975 over 487 queries, for a target of 0.95. Only one kind of query was tried |
| The SDK tests with stateless gateways | Three failures; see below |
| The new packages' tests with the race detector; `FuzzFrames` for 179,000 inputs | Passed |
| The planted reuse of a ticket | Caught, as promise 2 |

One SDK failure was bug 322. In another, an insert by the Go SDK 2.4 never applied while its reply was withheld. Its cause is not known, and it passed four times after that bug's fix.

The third was `TestPausedGatewayDoesNotUndoDeletes`, which pauses a gateway only until a delete has been acknowledged. That takes 0.8 s if the gateway holds leases, and 50 ms if it is stateless.
Calls within 200 ms of each other are documented as concurrent, so the insert may apply last, and it did. With a pause of 150 ms it still did, and with 300 ms the takedown held in three runs of three.
The test is unchanged, so it fails in that layout. The manual now states the difference.

## The tests

- **Two planted bugs in tickets had been removed as survivors.** The story did catch both, but the harness read only the model's violations from a run of the stories. It now reads a story's failure too, and both are back.
- **`flood` could no longer reach its subject.** The first guess was a hang in the new server, and the second the coordinator's limit on inserts. A dump of goroutines showed the gateway's pacing of bulk inserts, which is older than the server.
  With no index node, reads are slow, and the flood took in 0.7 MB/s. It now sends 96 rows in a call, not 128, which is not paced. Its checks are the same.
  A later audit found that nobody else had checked this change, and a second reading then did. The shard is still filled until it refuses, under the same limit and assertions. What it no longer shows is a flood of paced calls.
- **The server's rewritten tests had lost one rule**, that a connection is not read beyond its turn. That test is back. The others are as strict as before, as are the changed tests of `fanout`, `transport`, `admission` and `shardclient`.

## Not tried

No outside suite for HTTP/2 conformance, and no proxy such as Envoy, was run. Floods of frames were judged by reading and by the unit tests, not on a real port.
A change of layout was not run under faults. No real machine was suspended.
