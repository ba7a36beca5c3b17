# Long reads and iterators keep their snapshots

## The problems

**The query iterator was not a snapshot.** pymilvus sends the first page's timestamp back as `guarantee_timestamp`. We took
that as a lower bound, so later pages showed later writes. The only test of the iterator wrote nothing between pages.

**A long read lost its view.** A query node stops serving a view three seconds after it is replaced. A request that has reached
the node pins the view, but a read may ask twice: when the first reply has only rows that have since changed, or when it turns to
another replica. At 90M rows a scan takes longer than three seconds, so even `query(limit=1)` failed with "no view here with stamp".
The tests missed it because no read of their small collections lasts that long, and none slowed a read down under churn.

Backups and exports do not have this problem. They read a view's files from the object store, under a hold that they renew.

## What the clients send

| Client | Each page | So |
|---|---|---|
| pymilvus 3.0.5 | `iterator=True`, the collection's ID, and the first reply's `session_ts`. While it skips an offset, `iterator=False` | A snapshot |
| Go SDK 2.6.2 | `iterator=true`, and no timestamp | Each page is a first page |
| Node SDK | An ordinary query with a key range | Cannot be told from any other query |

None sends anything when it is closed. We could have guessed which Go pages belong together from the connection and the key in the
filter. Two iterators over the same rows would then share a snapshot by accident, so we documented the difference instead.

## The design

A read at T needs a view whose frontier F is at or below T, the writes in (F, T], and the deletes after T, which it must hide.

- **Query nodes lease views.** A gateway renews a ten-second lease on each old view that it still needs. A gateway that dies therefore
  releases its views by itself. A read counts as long one second after its view is replaced, so ordinary searches send nothing.
- **A long read holds the gateway's mirrors** as it already did, but now within limits of time and bytes.
- **An iterator does not hold the mirrors.** When its view is let go, its pin copies the pointers to the writes in (F, T], and from then
  on only the deletes. The copy is an ordinary growing segment, so a page runs the same code as any scan. Iterators that begin between
  the same two seals share a pin.
- **Every gateway pins the snapshot** before the first page returns. If a seal has overtaken T on one of them, the first page takes a new T.
- **Each node bounds what it keeps,** and evicts the oldest or the most idle. A node serves exactly the view asked for or refuses, so an
  eviction can only cause an error. docs/compatibility.md lists the limits.

## The options that we turned down

These were weighed by reasoning, and not built.

**Holding back the view's `Oldest` in the coordinator** would need no new messages to query nodes. But `Oldest` also decides how far
the logs are trimmed, so a read-only caller could fill the backlog and have inserts refused.

**Keeping the mirrors untrimmed for an iterator** is simpler than copying. At 60,000 rows a second of 128 dimensions they grow by about
35 MB a second, so a gigabyte would last half a minute. Deletes alone, at 15,000 a second, take about 2 MB a second for each pin.
Those are estimates. They mean that a long read at full load has about half a minute, and a lone iterator about four minutes.

**Forwarding later pages to the first page's gateway** pins on one gateway only. The iterator would die with that gateway, which is the
most likely reason for a page to go elsewhere, and replies of up to 512 MiB would cross between gateways.

## A mistake on the way

The pin's copy of the view first left out the centroid index, since a scan does not route. Code that every read passes through looked at
it anyway, and the gateway crashed in the first run of the iterator test. The copy now keeps every immutable part of the view.

## Scans with a limit

Rows lie in no order of key, so `query(limit=n)` must still visit every row. But once it has n rows, it now rules most others out by
their keys, before the filter. `BenchmarkScanWithLimit`, 100,000 rows, two runs each on a busy machine:

| Filter | Before | After |
|---|---|---|
| None | 2.6 and 3.1 ms | 0.9 and 0.9 ms |
| `id >= 0` | 10.9 and 12.4 ms | 3.6 and 2.8 ms |
| On a JSON field | 26 and 30 ms | 2.8 and 2.8 ms |

Each page of an iterator therefore still costs time in proportion to the collection. Ending that needs an index in key order, which
every collection would pay for in memory. `tidewater export` is the way to read all of a large collection.

## How it is tested

`TestALongReadKeepsItsView` holds a read on the query node for eight seconds under churn, and deletes the rows that it will find.
Before the fix it failed with the very message seen at 90M rows. `TestAnIteratorIsASnapshot` pages through three gateways across many
seals and a compaction, kills the first gateway, and checks that the snapshot is released at the end. Unit tests cover each limit.

In one run by hand, pymilvus iterated over 300,000 rows of 8 dimensions for 41 s, through a compaction and 2,066,000 upserts, and got
exactly the original rows. Each gateway held 48 MB for it, by its own estimate. A delete by filter under the same upserts then removed
all 300,000 in 3.0 s. None of this has been run at 90M rows.

## As built at cluster version 38

[The design page](../../docs/design/snapshots-and-leases.md) has the outline. These are its details and special cases.

### Long reads and iterators

During an exact search, a count or a scan, the read replica asks the query nodes to [keep its view](../../internal/cluster/serving/keep.go). They [limit](../../internal/role/query/keep.go) how much they keep.
An [iterator](../../internal/cluster/serving/iterator.go) has every read replica [pin](../../internal/cluster/serving/pins.go) its T: a view, the growing rows up to T, and the deletes after T.
A page that reaches one without the pin is forwarded to another.
