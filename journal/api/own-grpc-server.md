# A gRPC server of our own

## The problem

At 91741766, with 1M rows of 128 dimensions and 3,200 queries/s of the standard workload on four cores, gateways spent 416 µs on a query. One profile, with the kernel's time, gave:

| Part | µs a query |
|---|--:|
| grpc-go's reader and writer, of which system calls | 75, and 31 |
| Its streams, and our budgets and replies on top of them | 37 |
| Decoding; the Milvus checks | 18; 11 |
| Fan-out; links to other nodes | 43; 37 |
| Routing; growing rows and the merge | 33; 37 |

The plan was to begin inside the cluster, but the server loop was already the largest part. It was also in the way. To bound what a client can make it hold, we parsed every frame
a second time beside it, read requests through an interface that is not public, and posed as a buffer pool to learn when a reply had left.

## The options

| Option | For | Against |
|---|---|---|
| Keep grpc-go | Somebody else maintains it | The above |
| `net/http`'s server, with gRPC's framing on top | The same | A goroutine for each stream and several hand-offs for each frame. Not built |
| Answer on the reader's goroutine, as the study's prototype did | No goroutine for a call | A search waits for other nodes, so every handler would need a second, asynchronous form. Not built |
| **The framer and HPACK of `golang.org/x/net`, and a pool of goroutines for handlers** | Handlers and the retry guard are unchanged | Flow control, keep-alives and draining are ours |

## The design

- A reader takes in all the frames that have arrived, and only then starts their handlers. Each finds its request waiting, and a call that was reset in the same read gets none.
- Metadata is still a `metadata.MD` in the context. Most clients repeat their headers, so a connection keeps the context of its last call of each method, and a call that matches builds only its deadline.
  pymilvus stamps each call with the time, and so pays for a map.
- The limits of bugs 71, 134, 135 and 153 kept their constants. They now count streams where those are opened and closed.

It differs from grpc-go in three ways. Frequent pings are throttled like other frames, where grpc-go hung up. A compressed request gets the same refusal whatever its encoding, where an unknown
encoding got `UNIMPLEMENTED`, which the Node SDK takes for success. And a malformed frame ends its connection even where HTTP/2 allows ending only its stream.

## What it gained by itself

Two gateways with four client connections each, at 2,600 queries/s on four cores of a shared machine. The builds took turns, for 12 s each.

| | Gateways, µs a query | Query nodes, which did not change |
|---|---|---|
| grpc-go | 463, 486, 489 | 355, 371, 352 |
| Our own | 466, 457, 458 | 368, 371, 349 |

We had expected about 70 µs, and got 25. At that rate each read of a socket brings fewer than two calls, so system calls and cold caches are most of what is left.

## Coding a search by hand

In the next profile the protobuf library took 14 µs a query to decode, inserts included, and 8 to size and encode replies, which is far more than in a loop. So the usual request and reply
were coded by hand, in `search_codec.go`, and anything else fell back to the library. A fuzz test compared the two decoders, and another test set each field of a reply in turn, so that none could be lost.

`BenchmarkCalls/Search`, which uses the new decoder but not the encoder, fell from 11.8, 14.0 and 13.3 µs to 6.8, 10.9 and 8.9 on a busy machine, and from 43 allocations to 34.
In one profile of a cluster, decoding fell to 12 µs, of which searches take 3, and encoding to 4. Most of the rest is inserts.

With both changes, `BenchmarkOverTheWire/Search` fell from 124, 119 and 118 µs to 52, 78 and 69, and from 216 allocations to 141. It includes grpc-go's client.
[The request path](../performance/request-path.md) has the total for a cluster.

### It was deleted again

A whole query takes about 1,100 µs of processor time, and the hand-written coder was 241 lines that had to follow every change to the protocol. We timed it once more against the library,
alternately, with `-cpu 1` and 128 dimensions, on an AMD EPYC that was heavily loaded. Commit e46bc81c still has it.

| µs a call | By hand | The library | Medians differ by | Allocations |
|---|---|---|--:|---|
| `BenchmarkCalls/Search`, which only decodes by hand | 11.5, 9.2, 9.4, 8.4, 8.1 | 12.9, 11.1, 13.4, 14.3, 12.2 | 3.7 | 29 against 40 |
| `BenchmarkOverTheWire/Search`, which also encodes | 62.7, 55.1, 64.4, 57.1, 63.7 | 67.7, 68.6, 64.8, 71.9, 58.9 | 4.9 | 131 against 146 |

That is about 0.5% of a query, as the profile above had said, so it went. The second benchmark is noisy: its pairs differ by -5 to 15 µs. We timed neither a cluster nor wider vectors, which the library copies twice.

The decoder had gained a second job, of choosing which searches [a worker may prepare](../performance/batched-searches.md). `hasOnlyPlainFields` now does that, by the same fields and the same bound of 2 KiB.
