# A read is a source, a filter, a collector and a projection

Its designs for cursors and grouping are superseded by [pages.md](pages.md). Ordering, `offset` pages and facets are built. BM25, sparse vectors and fusion are an agreed design, and are not built.

## The problem

A `read.Request` had four modes and 14 other fields, which mixed the question, visibility and hints. Merging knew only distance and key. A count had a branch of its own in the growing segment,
in the sealed reader and in the gateway. Grouping, ordering, facets, iterators, BM25 and fusion would each have added a mode to all three.

## The options

| Option | For | Against |
|---|---|---|
| More modes | No change now | Features combine. A page with its total and two facets would be a mode |
| A Go interface with a type for each collector, as in Lucene and tantivy | Open to anything | An allocation for each part, an indirect call for each row, and a registry to put it on the wire |
| A tagged union of kinds | Plain data | A count is still a case in every switch |
| **One struct: some best rows, and some aggregates** | Plain data, and features combine | It is closed, so a new feature edits `data/read` |

Only the last was built. The union was the first plan. It fell apart on noticing that a count is a collector that keeps no rows: its merge is complete at once, by the ordinary rule.
What really set a count apart was that a stale row cannot be taken out of it afterwards. That is now `Collector.Aggregates`, and facets will share it.

| Was | Is |
|---|---|
| Nearest | `Source{From: ByVector}`, `Collector{Limit: k}` |
| Exact | The same, with `Source.Exact` |
| Scan | `Source{From: AllRows}`, `Collector{Limit: k}` |
| Count | `Source{From: AllRows}`, `Collector{Count: true}` |

The parts are embedded in `Request`, so `q.Limit` and `q.Vector` read as before. A collector has three stages.

| Stage | Code | Contract |
|---|---|---|
| Ask | `Collector.FirstAsk`, `Merged.Next` | What each part is asked for. It is a collector too, with some rows to spare |
| Collect | `Partial` | A source may skip a row that `Admits` or `Keeps` turns down. It must offer every other that is visible and passes the filter. If `NeedsRows` is false it may `Add` a number instead |
| Merge | `Collector.Merge` | It hides stale rows before it cuts, and sets `More` if a part that was cut short might hold a better row |

Three rules keep a merge right, and every extension must keep them.

1. Parts do not overlap, and each ran the same collector.
2. There is one total order, `Compare`, and it ends with the key. A part's hits are a prefix of its rows in that order.
3. A result with aggregates was collected under the whole mask, on both sides, through the same deletes.

### The cost

`BenchmarkAnswer` in `cluster/reader` times routing, one call with a canned reply, the mask and four growing shards. Old and new ran side by side on a busy machine, 120 times 1,000 searches, in four pairs.
"After" includes the fix for [equal scores](equal-scores.md) and the [read replica's call](../cluster/read-replica-call.md).

| | Before | After |
|---|--:|--:|
| Allocations; bytes | 39; 6,225 | 37; 6,169 |
| The quickest thousand in each pair, µs a search | 17.7, 29.0, 17.1, 17.6 | 17.9, 28.8, 18.6, 17.3 |

The difference in time is within the noise. A first version seemed 4% slower, and comparing hits through pointers removed that. The merge no longer makes a map for a short result. A query node still allocates nothing.

## How the next features fit

New fields go in extensions of the encoding, so a request that uses none is as long as today's. A `Hit` is 88 bytes and is copied often, so it gains a single field, `Values string`.
That holds the row's group, or its sort key, encoded so that bytes compare as the values do. A descending field has its bytes inverted, and a null sorts last. `Partial.Offer` computes it from the attributes,
so a source passes those whenever `Partial.NeedsAttrs` says so. Then no merge needs the schema.

### Ordering a query

`Collector.OrderBy []SortField{Field, Descending}`. `Compare` becomes distance, `Values`, key, and nothing else in the merge changes. `Keeps` and `Last` must not prune by key when there is an order, so the zone map is off and
the reader takes `scanSifted`. Walking a scalar index's lists in order is a later optimisation. Ordering a *search* means sorting its final hits, after the merge, and is no part of the collector.

### Cursors

`Collector.After Cursor{Set, Distance, Values, Key}`. `Keeps` and `Offer` turn down a row at or before it. That serves an ordered query's iterator as it stands.

A search iterator also needs a row's distance to be the same on every page. So it pins its snapshot, as a query iterator does, and sets `Precise`. Two nodes can still differ within `Hit.Error`, so the token
lists the keys already returned whose distances are that close to the cursor, and the next page passes them in `Exclude`. Copies of the cursor's vector are not listed: the cursor carries their fingerprint, and their keys decide.
The cursor only moves forward, so no row repeats, and a row that an earlier page missed is skipped. `Source.Floor` then becomes a cursor with the least key. `reader/floor.go` goes once the index applies it while reranking,
where it must not let a row below the cursor tighten its limit.

### Plain `offset` pages

These were tried from a client, on 60,000 sealed rows of 128 dimensions, with five pages of 20 for each of 300 queries. Each ran once.

| How pages are made | Shoppers who saw a row twice |
|---|--:|
| As today | 65 |
| Later pages at a recall of 0.999 | 56 |
| Every page at 0.999 | 2 |
| A later page searches at 0.99, and leaves out the rows of a repeat of the first page's search | 6 |
| **The same at 0.999** | **2** |
| A later page repeats the search of every earlier page | 2 |

The obvious fix, more recall for later pages, does almost nothing, because the fault is a row that the *first* page missed. The first page is an ordinary search and cannot afford 0.999. So a search whose offset is a multiple of its limit should run two reads
in one `Finish`: the first page as it would be served, and `offset + limit` rows at 0.999. It drops the first's keys from the second, and skips `offset - limit`. A row that the first page missed then opens the second.

### Grouping

`Collector.Group{Field, Size, Only []string}`, and `Limit` then counts groups. `Partial` keeps the best `Size` rows of each group, and the `Limit` groups with the best first rows. `Admits` prunes at the first row of the last group, so a group's later
rows are complete only up to there. Hits stay one flat list in the order of `Compare`, which ignores `Values` here.

A part can no longer show by its length that it was cut short, so `Result` gains `Horizon Bound`: it lists every group that has a row nearer than that. The merge walks the hits in order, hides stale ones, and opens groups.
It needs more if it reaches a part's horizon with too few groups, or if it hid a row of a group for which that part gave all `Size` rows asked and the group is still short. `Next` raises `Limit` or `Size`.
For `strict_group_size`, `Next` names the short groups in `Only`, which parts treat as a filter. The stopping rule takes the first row of the last group as its kth.

The index's shortlist knows only k. At first the reader searches for `2 × Limit × Size` rows and doubles that while it has too few groups. If that misses the target of twice a plain search, give the shortlist a callback for its limit.

### Facets

`Collector.Facets []Facet{By, Field}`, and `Result.Buckets`: for each facet a list of `{Value, Count, Min, Max, Sum}`, sorted by value. `Aggregates` and `NeedsRows` become true, and the merge adds equal values' buckets.
Every bucket travels, because the top buckets of each part do not give the top buckets of all. A part or a merge with over 16,384 fails with `TooLarge`. Integer sums are 128 bits wide, so that their order does not matter.
`Decode` already refuses an aggregate over a ranked source. Facets beside a search are a second read in the same `Finish`.

### BM25 and sparse vectors

`From: ByTerms`, with `Source.Field` and `Source.Terms []{ID, Weight}`. The distance is the negated score, with no error and no fingerprint. The gateway folds each term's IDF into its weight, from the view's statistics, and sends the mean length,
so every part scores alike. `Partial.Last` is the threshold for block-max pruning, and `Hints.MaxDistance` carries it between nodes. `Ranked` must then be split: code that means "has a vector" tests `From`.
A second vector field is `ByVector` with `Source.Field`.

### Fusion

Fusion is not a collector, because a rank exists only after a merge. Each branch is a `Read` in one `Finish`, so all are masked at one T. A branch that needs more is asked again with `Reply.At`.
Then a pure function, `read.Fuse(ranker, branches, limit)`, runs at the gateway. A ranker that decays with a field gets it through the projection.

## The order of work

| Step | Files | After |
|---|---|---|
| 1. `Hit.Values`, its encoding, `NeedsAttrs`, and the extensions of `Request` and `Result` | `data/read/{read,result,partial}.go`; `offer` in `sealed/reader.go`; `take` in `growing/read.go` | |
| 2. Ordering, cursors and the search iterator | `data/read/order.go`, `reader/floor.go`, `gateway/iterator.go`, `milvus/iterator.go` | 1 |
| 3. Grouping | `data/read/group.go`, `sealed/grouped.go`, `milvus/group.go` | 1 |
| 4. Facets | `data/read/facet.go`, `milvus/aggregate.go` | 1 |
| 5. `offset` pages | `reader/pages.go` | |
| 6. Terms, and fusion | `data/read/{terms,fuse}.go`, and the packages of the postings | 1 |

Steps 2 to 4 each add one call to `Partial.Offer` and one to `Collector.Merge`. Land those two lines first. Extend `TestAskingUntilAMergeNeedsNoMoreGivesTheAnswerOfASort` with each: it compares any division into parts, under any mask, with one sort.

## As built at cluster version 38

[The design page](../../docs/design/reads.md) has the outline. These are its details and special cases.

### The path

gateway ── view ──► query nodes     each runs the collector over its regions, as of the frontier F
    gateway ── Finish ─► read replica   obtains T, runs the collector over the rows written in (F, T],
                                        and merges all the results through the mask

1. The gateway picks a view. Its [reader](../../internal/cluster/reader/search.go) asks the query nodes for a few more rows than the client wants. They know nothing of writes after F.
2. It passes their results to [`Finish`](../../internal/cluster/readreplica/finish.go). That is a function call if the [read replica](../../docs/design/read-replicas.md) is in the gateway's process, and otherwise a call to a stream node.
3. The replica obtains a snapshot T, unless the request brings one. A strong search has started its barrier during step 1. Any read but a lone approximate search takes its snapshot before step 1.
4. The [merge](../../internal/data/read/collector.go) drops each sealed row whose key changed in (F, T], and any row that was deleted after T. The replica's leases ensure that it knows of every acknowledged delete.
5. If that used up some part's result, the merge says so, and the gateway asks again for more, at the same T. From the third round, the query nodes get the whole mask as the request's visibility.

A row cannot be taken out of a count afterwards, so a count sends the whole mask from the start.
