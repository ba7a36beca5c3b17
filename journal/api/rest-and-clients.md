# REST on the gRPC port, and what stock clients found

Milvus serves REST on its gRPC port, so every published curl line assumes it. The gRPC path is on
every query's bill, and was not to pay for that.

## Sharing the port

Only the last of these was built; the others were ruled out by reading grpc-go 1.85.

- Serving gRPC through `net/http` swaps out gRPC's own transport, which our admission reads from directly.
- A multiplexing listener, such as cmux, reads the first bytes and wraps the socket to replay them.
  grpc-go waits for data without holding a buffer only on a bare `*net.TCPConn`, and sets
  `TCP_USER_TIMEOUT` only on one. A wrapper would quietly lose both.
- gRPC's credentials hook already runs once for each connection, on its own goroutine and under a
  deadline, and may answer "this one was taken elsewhere". There we peek at three bytes with
  `MSG_PEEK`, or do the TLS handshake, and gRPC keeps the socket that it would have had.

curl offers `h2` and `http/1.1` under TLS, and gRPC only `h2`. The server's order decides, so preferring
`http/1.1` parts them. The price is that REST has no HTTP/2.

One search of 128 dimensions over loopback against a stub gateway, client and server in one process on
one core, alternating, with the machine's load average at 150:

| | CPU, µs | Allocations |
|---|---|---|
| gRPC, before b160def | 85, 86, 70, 78, 55 | 190 |
| gRPC, after | 63, 64, 73, 72, 64 | 190 |
| REST | 173, 172, 153 | 256 |

The noise is far larger than any difference, so the allocations, and a test that gRPC is handed the very
socket that was accepted, are the better evidence.

## JSON

Routes build the gRPC requests and call the same handlers. Numbers stay text until the field's type is
known, so no key passes through a float. Go's decoder had to be stopped from three quiet repairs: a
`null` in a vector becomes 0, bad UTF-8 becomes U+FFFD, and an unknown option is dropped. A create with an index
was two handlers, and a bad metric would have been "refused" after the collection existed; they are now one step.
The first version charged a result as gRPC does, though its text is several times larger and is held
until the client has read it. That was found by rereading, and the text is now bounded and charged.
200,000 fuzzed requests found nothing. The replies' shapes were not compared with a running Milvus.

## The clients

The Go SDK, LangChain and VectorDBBench found no bug in the server. Two tests failed because they were
wrong. pymilvus seemed to get into a secured cluster without TLS: it pools connections by address and
token, ignoring the scheme, and had reused the secure one. And LangChain seemed to have a partition key
accepted: it sends one only when dynamic fields are on.

VectorDBBench, with 20,000 clustered rows of 64 dimensions and k = 100, on the same busy machine:

| Case | Recall | Queries/s, two clients |
|---|---|---|
| Search | 0.995 | 387 |
| A label that 5% of rows have | 0.956 | not run |
| Streaming at 400 rows/s: halfway, written, optimized | 0.55 (its truth includes unwritten rows), 0.995, 0.994 | 389, 387, 384, with no failure |

The rate is the same every time because it measures a timer. VectorDBBench reads at Session, which we
serve as Strong, and barriers are [paced](../log/snapshots-and-ticks.md). One pymilvus client on a one-row
collection made 399 searches a second at Session, 397 at Strong and 700 at Bounded.

## REST's special cases, at cluster version 38

- As in Milvus, a failed call is still HTTP 200, so **takedown code must check that `code` is 0**. A failure
  also has a `message` and an `outcome`. A bad token is 401 or 403, and an unknown route 404.
- Int64 values keep every digit. They may be sent in quotes, and come back in quotes with the
  header `Accept-Type-Allow-Int64: false`, which JavaScript needs.
- A request with half of a surrogate pair, such as `\ud83d` alone, is refused. So is a number in `exprParams` that would be rounded to another
  integer, as 9007199254740993 would be in a list that also has 2.0.
- A search or a query has a `limit` of 100 unless it gives one. A count or other aggregate has none, and may give 0. A call has 30 s unless the header
  `Request-Timeout` gives it more. A hit has its score as `distance`, so a search that names or would return a field of that name is refused. `flush` does not wait.
- Unlike Milvus, an unknown or misspelt option is refused, only integers may come in quotes, a string
  given for a JSON field stays a string, and a web page from another site is turned away.
- An array, and a field's default value, come back as plain JSON values, where Milvus wraps them in an object.
- REST is HTTP/1.1 only. Under TLS, a client that offers `http/1.1` gets REST, so a proxy that
  carries gRPC must offer `h2` alone.
