# The choice of API

A new database with a new API starts with no clients, no benchmarks and no integrations. The
options were our own gRPC service, a REST API, or somebody else's protocol. We serve Milvus's,
because it already has words for this design: four consistency levels, a timestamp on every write, a
snapshot in every reply, flush and compaction. It also lets one load generator drive both systems.
The other two were not built. The price is a protocol of over a hundred calls, of which we serve 35,
and clients whose habits we cannot change. [docs/compatibility.md](../../docs/compatibility.md) is the
result; this entry is the reasons.

## What stock clients forced

**Session is served as Strong** unless the client says `tracks_reads`. No stock client feeds a read's
snapshot into its next read, and only pymilvus tracks writes, so anything weaker could let snapshots go
backward between gateways. Keeping sessions on the server would have put shared state on the read path.

**Every call is declared a client stream**, of which one message is read, because the Node SDK never
closes its side of a retry. **Every unsupported call returns a Status**, built by reflection from the
service's descriptor, because the same SDK takes UNIMPLEMENTED for an empty success.

**Flush and compaction IDs are tickets.** Node polls a flush by segment IDs alone, and every client
polls a compaction by one number, through any gateway. So the number holds the millisecond and the
collection, and nothing is remembered. A ticket is input like any other: it is clamped to a fresh
barrier, or a forged one could make the logs tick into the future.

**Unknown search parameters are refused**, apart from a list of Milvus's tuning knobs. Ignoring them
is friendlier, but then a misspelt `exact` or an unsupported `group_by_field` gives a wrong answer silently.

**Auto IDs come in blocks of 2^32 from the catalog**, one write for each gateway process. Clocks or
random numbers need no write, but an insert of an existing key replaces it, so a collision would lose a
row without a trace.

**A pymilvus call can opt in to applying once.** By default its retry is, byte for byte and but for a new send time,
a fresh insert of the same rows, so the request does not tell it from a seller who lists an item again (its [timing](../log/retries.md) does). Refusing by content would
refuse that seller. Its `client_request_id` does survive retries, but is meant for tracing and may be shared by many calls, so it counts
as a retry ID only under a prefix of ours. `retry_times=0` is no answer: it is ignored when the call has a timeout.

**A delete by filter ends with an empty write to every shard.** Its scan may miss a row only because
another client's delete, not yet acknowledged, got there first. Acknowledging then would promise a
takedown that some gateway has not heard of.

## Admission

gRPC's `RecvMsg` buffers a whole message before anyone learns its size, so a limit on bytes placed
after it limits nothing. A limit on how many calls may be receiving would let a few stalled clients
block the rest. Instead the server reads the five-byte header from the stream underneath, charges the
size to a lane (reads, inserts, deletes, the rest), and only then reads the body. That leans on two
methods of a type that grpc-go does not export; `TestOverTheWire` fails if an upgrade moves them.

I guessed that lanes would also handle overload. They bound only memory. At 4,000 queries/s on eight
busy, shared cores, thousands of admitted searches starved everything else: 629 queries/s got through,
and the median delete took 5 s. The gateway now has a gate for searches in front of the work itself.

## What a call costs

All of these are from a machine with a load average of 40 to 125 on 32 cores, so trust only large
differences. With a stub behind it, decoding, checking and answering a 128-dimension search takes 8 µs
and 38 allocations, most of them protobuf's; a ten-row insert takes 16 µs. Over a socket, at 5,000
searches/s on one connection, the server's whole process spent this much CPU a call, in three runs:

| Variant | µs a call |
|---|---|
| As committed | 142, 132, 119; later 112, 113, 99 |
| No stream workers | 115, 133, 111 |
| Adaptive flow-control windows | 131, 110, 126 |
| At most one read a millisecond from a connection | 81, 75, 77 |
| At most one every 3 ms | 68, 60, 62 |

So gRPC, system calls and wake-ups cost over ten times what our handler does, and a hand-written decoder
could save 5 µs at best. Workers and static windows made no difference that this could see; they stay
for deep stacks and for clients across a real network, neither of which the stub has.

Pacing reads looked like a win, so I tried it in a real cluster: two gateways side by side, one paced,
1,500 queries/s each over four connections. CPU a query, plain against paced, was 519 and 536 µs with
pacing off, 494 and 508 at 2 ms, and 558 and 497 at 4 ms, where the median bounded query, over both, went from 8 to
20 ms. That is too little for the latency, and it was not committed. An overloaded machine batches
by itself, so it deserves another try on a quiet one.

## Filters

A filter is parsed once, at the gateway, into a tree that travels without its schema. Each stored
value carries a type byte, and trailing nulls take no room, so a row with only a key and a vector has
no attributes at all. Parsing a ten-key delete takes 2.5 µs. Matching takes 43 ns on a key and about
270 ns on a dynamic field, and does not allocate.

## The Go client

To survive a paused gateway, a client can hedge, time out, or probe. Hedging doubles exactly the calls
that are slow for good reason, and no one timeout suits both a search and a 60 MB insert. So after
200 ms of silence the client probes the gateway, and moves on only if the probe goes unanswered for
400 ms more. Once any attempt is in doubt the whole call is, even if the last attempt was refused.

## Bugs found

- The Node SDK returned scores with no keys whenever a search named its output fields: it never reads
  the reply's `ids`. Found by the first run of `test/sdk`. It now gets the key as a column too.
- Sealed L2 search reported scores of exactly 0, with recall as low as 0.37, when norms in one collection
  spanned 1e11 or more. Found by feeding pymilvus odd data and comparing with float64. The huge rows
  dragged the index's origin so far that small ones rounded to one point, and the error estimate was
  proportional to the distance. `TestRowsDwarfedByOthers` holds the fix.
- `a < b < c` uses `b` twice, so nested chains would double a filter's encoding at each level. Found
  by reading; a chain may no longer have a condition in its middle.
- One SDK test was itself wrong: it required an approximate score, which may be 1% off, to round to the
  same decimal as the true one, and failed near 4.75. It now checks the 1% on approximate scores and the
  rounding on exact ones.

The model test found nothing, before or after sealed rows were routed: three seeds, about 21,000
operations over twelve configurations of seed, shards and seals, with nodes killed throughout. Nor did
short runs of the fuzzers (about 1.1M inputs to the filter and 270,000 to the handlers). LangChain's
vector store (0.4.0) worked when tried by hand; it is not in the tests. Milvus's Go SDK and
VectorDBBench have not been run.

## Rare cases

These details were moved here from [the guide](../../docs/guide/schemas.md), where they buried its recipe. They describe cluster version 38.

### Arrays

| Filter | Passes a row if | Indexed |
|---|---|---|
| `array_contains(tags, "new")` | it has the value | Yes |
| `array_contains_any(tags, ["new", "rare"])`, and `_all` | it has any, or all, of them | Yes |
| `array_length(tags) > 2` | it has so many | When first used |
| `tags[0] == "new"` | that element passes. Past the end it is null, so neither `==` nor `!=` passes | When first used |
| `tags == ["new", "rare"]`, `not array_contains(...)` | it has just those, in that order; it lacks the value | No |

`max_capacity` is at most 4,096, and an element cannot be null. Each element takes as much room in an index as a scalar field does.
An array of over 64 elements is left out of the index, and tested by every search. That limit is 8 if you have not created the index yourself.

### Timestamps

Write a time as ISO 8601 text. One without an offset is in the collection's `timezone` property, which is an IANA name and is UTC by default.
A time that the zone skips, as summer time starts, moves forward by the length of the gap: 02:15 becomes 03:15.
A number is refused, since its unit would be a guess. Times come back in RFC 3339, in that zone. A search or a query can name another with its `timezone` parameter,
which also applies to its filter. A time that RFC 3339 cannot spell in the zone, as in the year 10000, comes back in UTC.

    listed >= ISO '2026-05-01T00:00:00Z'      ISO '2026-05-01' <= listed < ISO '2026-06-01'
    listed > {since}                          listed + INTERVAL 'P1M15D' > ISO '2026-07-01'

A plain string or a template will do for `ISO '...'`. An interval's months are added in UTC, and 31 January plus a month runs over into March.

### Points and shapes

Write a Geometry as two-dimensional well-known text (WKT), with **the longitude first**. An invalid shape, such as a polygon that crosses itself, is refused.
So is one of over about 4,000 vertices.

| Filter | Passes a row whose shape |
|---|---|
| `st_dwithin(place, 'POINT (-0.1 51.52)', 5000)` | comes within so many metres of the point, on a sphere of radius 6,371 km. That is within 0.6% of the distance on the Earth |
| `st_within(place, 'POLYGON ((...))')` | is inside the area. A point on its edge is not |
| `st_intersects`, `st_contains`, `st_equals`, `st_touches`, `st_overlaps`, `st_crosses` | has that OGC relation to the given one |

Only `st_dwithin` knows of the poles and the 180th meridian; the relations treat degrees as a flat plane. It takes an edge for the shortest way between its ends. It finds a shape's inside on that plane with its east and west sides joined, and a ring round the globe surrounds the nearer pole. For the relations, cut a shape that crosses the 180th meridian in two.

An index (`RTREE` or `AUTOINDEX`) takes the room of two scalar fields, and rules out the points beyond the filter's bounding box. Rows with other shapes are tested one by one.
A relation but `st_intersects` is refused if it meets two shapes that intersect and have over 512 vertices between them, unless they are a point and a polygon.

### Narrow vectors

| Where | Bytes for each element of a Float16Vector or BFloat16Vector | Of an Int8Vector |
|---|---|---|
| Requests, replies, and the object store's sealed rows | 2 | 1 |
| Logs, unsealed rows, and the query nodes' cache of original vectors | 4 | 4 |
| The index in memory | The same as for a FloatVector | The same |

Every element comes back exactly as it was stored. A search may give a vector of the field's type, or floats, which are not rounded.
REST and the Go client round a row's floats to the nearest that the type holds, and refuse one that is out of range, or is a fraction for an Int8Vector.
REST also takes a row's vector as its bytes in base64, and returns 16-bit vectors in that form. Exports hold floats. One batch can have 16,777,216 elements.

- An added field must be nullable, and may be a [vector](../../docs/guide/hybrid-search.md#vector-fields). The rows that exist have its default, or null; a JSON field cannot be added with a default. Adding the same field again succeeds.
