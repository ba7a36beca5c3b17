# Faster imports and query iterators

The changes to `tidewater import` are only in history, at e5c8c0f2. An import must now send one batch at a time, and to older gateways too (bugs 498 and 846).

## The problem

Both were to be five times as fast as in ef1d3e8. **Only iterators without vectors are about that fast.** With vectors they are twice as fast, and an import two and a half to three times.

## Import

A profile of 300,000 rows of 384 dimensions from Parquet had about 32 s of processor time in all. The gateway spent 4.0 s decoding JSON and base64, and 0.7 s writing the rows.
The command spent 1.6 s making a 24-byte value of each float, and a float of it again. With one batch in flight, those two took turns with the log.

| Change | By itself |
|---|---|
| Rows are sent as bytes, ahead of the request's JSON | The gateway's handler went from 4.8 s to 1.3 |
| Vectors are read straight from Parquet's pages | Reading went from 1.6 s to 0.5 |
| Up to six batches are in flight, unless they share a key | Not timed by itself. No other width was tried |

Those profiles were taken on different cores, the first on busier ones. Rows with auto IDs still go a batch at a time, since resuming would insert again any batch that had overtaken a failed one. So do a restore's.

A faster import would take more from searches, and the operators' port had no pacing. An import now shares the pace of clients' bulk inserts. On a gateway that is serving searches, it may therefore be slower than it was.

An import now runs at about 90,000 rows a second between stalls of about a second. Those are probably the shards' backlog filling before the first seals end. Going much faster means building regions without the log.

## Iterators

[An earlier trial](../search/pages.md#the-speed-of-iterators) found that pymilvus cannot pass 17,000 rows a second with every field, so these runs use Milvus's Go SDK.
Half of the query nodes' time went on testing and sorting rows that lower keys then displaced. A page now samples one row in 62, guesses its last key, sorts the keys up to that one, and tests rows in order until it is full.
If too few pass, it falls back to the old scan. That took pages of keys from 50,000 to about 150,000 rows a second, on different cores.

Sizing a reply once, and copying its vectors into one array, took pages with every field from 34,000 rows a second, in one profiled run, to about 48,000.
Each query node still read a whole page of vectors, and compared every key that it held with the page's range, until [a later change](#sorted-regions).

## Against the release

The builds took turns on eight cores, which held `tidewater up` and the client. The collection had two shards and two scalar fields, and the store was in memory. Pages had 1,000 rows.

| Thousands of rows a second | Import | Iterator: keys | Two fields | Every field |
|---|---|---|---|---|
| ef1d3e8 | 22, 22, 21 | 77, 64, 70 | 61, 56, 64 | 28, 28, 22 |
| With these changes | 65, 63, 71 | 150, 156, 166 | 157, 159, 163 | 46, 48, 52 |

## Sorted regions

Comparing every key for every page made a whole pass quadratic: with 2M rows, pages of keys fell to 48,000 rows a second. Three more changes followed. These runs had a busy machine, and three or four cores.

| Change | Thousands of rows a second, before and after |
|---|---|
| From the fourth page with a lower bound, a query node sorts each region's rows by key, and then merges those lists. The gateway's merge also stopped keeping a set of a scan's keys. These two were not timed apart, but the set had taken a sixth of the gateway's profile | Keys: 48 to 143 with 2M rows, and 139 to 183 with 300,000. Two fields: 141 to 238. Each is one pair |
| With six or more query nodes, a page chooses its keys first, and reads only their vectors | Every field, on ten nodes: 39 and 37, to 70 and 65. That includes the first change, which alone gave 41 to 43 on two nodes |

An order that is always kept would cost four bytes for every row, and work at every seal, for a call that few make. A cursor on the server would not help the Go SDK, which opens a new iterator for each page.
Asking each node for only its share of a page would save the second round, but fails whenever keys follow the vectors. No threshold but six was tried. Reading the path that asks for keys first found [bug 357](../bugs/bug-357-scan-returns-a-replaced-row.md).

The builds then took turns on four cores, with the same shape of collection as above, one gateway and two query nodes.

| Thousands of rows a second | Import | Iterator: keys | Two fields | Every field |
|---|---|---|---|---|
| ef1d3e8 | 18, 23, 21 | 55, 58, 57 | 59, 58, 58 | 27, 29, 26 |
| cb473c71 | 49, 56, 53 | 264, 324, 444 | 260, 276, 292 | 59, 52, 53 |

With every field, the SDK itself takes 8 ms of processor time a page, and five times the release's rate would allow 7 in all.

An import took 19 s of processor time, where the release took 42. The stream nodes had 7 of those, and the command, gateway, index and query nodes about 3 each. No one change would halve that, so we made none.
