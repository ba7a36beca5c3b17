# A page of results is several plain reads of one snapshot

## The problem

A new user could not iterate over a search, search by ID, show one listing for each seller, sort by price or count by category. Pages by `offset` repeated a row for 18 shoppers in 100.
[The collector](collector.md) had a design for all of these. Ordering and facets were built as it says. Grouping and the iterator were not.

## Grouping

| Option | For | Against |
|---|---|---|
| A grouping collector in every part, as designed | One round if a node's cells hold enough groups | The index's shortlist, the ceiling, the prober's merge and the stopping rule all take a list's length for its horizon. Each would need a second meaning, and recall a second calibration |
| **Plain searches: twice the rows, then again without the groups already found** | All of that is untouched, and each round has the promised recall | A second round is a whole search |

Only the second was built, in `data/paging`. Asking for ever more rows was rejected on paper: one seller with 20,000 look-alikes defeats any limit, and a filter gets past them in one round.

Fetching only the chosen rows' vectors afterwards looked like a free saving. It was [bug 307](../bugs/bug-307-grouped-search-came-back-short.md).

## The search iterator

The design assumed that a client sends back each page's token. Reading the SDKs showed otherwise.

| Client | Sends back |
|---|---|
| Node, Go | The last token, and the last bound. Go sends no snapshot, so the token carries it |
| pymilvus 3.0.5 | The first token, the last bound, and the last `cursor`, a field that our protocol files lack |
| pymilvus 3.0.2 | The first token, and the last bound |

The bound is one float32. A distance alone skips or repeats the copies of a stock photograph. These were weighed, and only the last was built.

| Option | Against |
|---|---|
| Lengthen a page to the end of its tie | Unbounded |
| Shorten it to the start | Callers take a short page for the last, and a tie can be longer than a page |
| Spread tied scores by a hash of the key | Changes scores and order |
| **Send the midpoint to the next row, or in a tie a number above every distance, which the gateway remembers** | In a tie, such a client cannot change gateways. It gets an error, never a wrong page |

Distances must be the same on every page, so all are exact. An exact search of 1M rows costs 26 ms of processor time, so the first 1,024 rows are found by a search at a recall of 0.999 and scored again by key, at 7 ms a page.

The older iterator of pymilvus's `Collection` first seemed to show rows after their takedown. It fetches ten pages at once and serves them from memory, which no server can change.

## `page_retain_order`

An exact search by offset still repeats a row whenever a better one is listed between two pages. The request has no cursor, so the gateway must remember something.
A remembered distance repeats a row whose vector has changed, and hides new rows from a Strong read. So it remembers the keys shown, and a page is the best rows not among them.
Two shoppers with one client and one query overwrite each other's record. Keeping the union would make each skip the other's rows, so there is a `page_session` parameter instead.

## Ordering and facets

The design put nulls last. Milvus puts them first when descending, as PostgreSQL does, so that was followed. A field is a filter's operand, so dynamic fields, JSON paths and the defaults of added fields needed no code of their own.
The model test found at once that the scan which counts use had never been run without a filter, and panicked.

Milvus orders a search's first `offset + limit` rows and then skips the offset. Each page then sorts a different set, so pages repeat rows. Here a page is chosen by distance and then ordered.

## What it costs

These are for 1M marketplace rows of 128 dimensions, with three query nodes, a gateway and one client sharing four cores of a busy machine, and no writes. Each figure is the processor time of those four
processes for one call, over 1.2 s. Runs of one binary differed by up to 60%. One call at a time overstates fixed costs, so under load the ratios are probably higher.

| Grouped search, groups × rows | ms, in three runs | Plain search of as many rows | Recall |
|---|---|---|---|
| By seller, 10 × 1 | 2.1, 2.0, 1.8 | 1.8, 2.2, 1.3 | 0.994 |
| By seller, 100 × 1 | 3.6, 4.1, 3.5 | 2.4, 2.5, 2.1 | |
| By seller, 10 × 3, giving 14 rows | 2.2, 2.4, 2.0 | 2.1, 1.8, 1.9 | 0.977 |
| By seller, 10 × 3, strict | **7.3, 6.7, 7.5** | 2.1, 1.8, 1.9 | 0.982 |
| By product, near one, 10 × 1 | **4.6, 4.4, 5.2** | 1.6, 1.6, 1.3 | 0.998 |
| By category, 10 × 1 | **5.5, 4.0, 5.1** | 1.8, 2.2, 1.3 | |

The recall of 10 × 1 is the benchmark's, by brute force under churn. That of 10 × 3 compares 60 searches with exact ones.

**The target of twice a plain search is met only when one round is enough,** and [under load](../api/cost-of-the-catalogue.md) too. Asking the first round for 4 or 12 rows a group, and a strict round for 8 or 16 times its need, changed nothing beyond the noise.
Part of the cost is in the question: a plain search that leaves out the query's own product takes 2.4 to 2.9 ms. The next thing to try is a strict round that reuses the first one's route and keeps a limit for each group at the nodes.

| Other call | ms, in two runs |
|---|---|
| First page of 20; second; fifth | 1.7, 1.3; 5.7, 4.1; 6.2, 5.4 |
| Search by ID | 2.8, 1.3 |
| Ordered query of all rows; of one category | 197, 197; 21, 25 |
| Four figures for each of 1,000 sellers, of all rows; of one category | 617, 710; 32, 40 |
| A filtered count of all rows, for comparison | 138, 143 |

Ordering and facets decode each row's attributes. Reading the scalar indexes in their place has not been tried.

A plain search pays for a larger `Hit`. In five alternated pairs `BenchmarkAnswer` took 22.2, 22.9, 23.2, 20.8 and 21.5 µs before, and 21.2, 23.1, 22.1, 22.4 and 23.8 after. Both allocate 37 times: 6.3 kB, and now 6.9.

## The speed of iterators

The aim was five times the 10,000 to 15,000 rows a second of a query iterator. **It was missed.** These use pymilvus, pages of 1,000, and 30,000 rows of 384 dimensions, in thousands of rows a second.
The builds ran one after another, not alternately, and the last on busier cores.

| Iterator | Keys | Two fields | Every field | ms of processor time a page, first ten pages of 1M rows |
|---|---|---|---|---|
| Search, each page exact | 18 to 22 | 15 to 20 | 12 to 15 | 68, 74 |
| Listing the next pages' keys too, and sorting finalists without reading keys | 29 to 37 | 26 to 34 | 16 to 20 | 91 |
| **And bounding that list by the rows' spacing** | 40 to 44 | 33 to 41 | 19 to 20 | 35, 34 |
| Query, unchanged | 53 to 80 | 35 to 47 | 9 to 12 | |

Reading ahead was at first dearer at 1M rows, because every node scored a whole limit of rows.

The guess that the server made query iterators slow was mostly wrong. With every field, pymilvus itself takes 1.8 s of the 2.5, so it cannot pass 17,000 rows a second. A REST page takes 100 ms, half of it in `strconv`, spelling floats.
Each node does read a whole page of vectors, so choosing the rows by key first was built, in the commit "reader: try choosing a scan's rows by key before reading their vectors".
In three alternated pairs a page of the 1M rows cost 45, 41 and 38 ms without it, and 41, 47 and 46 with it. It was taken out, but may win with a dozen query nodes.

## Rare cases

These details were moved here from [the guide](../../docs/guide/pages.md), where they buried its recipe. They describe cluster version 38.

**An iterator** reads the snapshot of its first page, less the rows deleted since. It has the same [limits on time](../../docs/compatibility.md) as a query iterator. It ends with an empty page, and fails if its alias is switched meanwhile.
In a large collection it may pass over about one of its first thousand rows, unless you set `exact`. It cannot have an offset, a grouping or an order.

Any gateway can serve the next page, with one exception. Java, and pymilvus 3.0.2 and earlier, send back only a score. If such a page ends between rows of equal score, only the gateway that served it can go on,
and the others refuse. Keep those clients' iterators on one connection.

Use `MilvusClient.search_iterator`, or Java's `searchIteratorV2`, where takedowns matter. The older iterator of pymilvus's `Collection` fetches several pages at once, and can hand over a row that it fetched before its takedown. So can an iterator with an `external_filter_func`.
The older iterator and Java's `searchIterator` cross a wide gap in the scores only if [the gateway knows their first page](../bugs/bug-905-older-search-iterator-that-no-gateway-follows.md). Otherwise the page at the gap fails, even if their own `radius` would have ended them there.

**`page_retain_order`** has the gateway remember which rows each page showed, for five minutes or 16 MiB of later pages. Without that record, a page is the exact one at its offset, which repeats a row only if rows were written in between.
The record belongs to one client's vector and filter. If a client pages the same search for several shoppers at once, give each a `page_session` search parameter, which is any text. Do the same over REST and in the Go client, whose callers the gateway cannot tell apart.

**A plain `offset`** should be a multiple of the limit. Any other offset, or one of groups, is one search whose first rows are dropped. It aims higher, so that the page itself has the recall asked for.

- A group may have fewer rows than exist unless `strict_group_size` is set, which usually takes a second, filtered search.
- A search also takes more rounds if a few groups hold all the nearest rows. Either costs three to five times a plain search.
- A search can have up to 16,384 rows in all its groups. It can be grouped by only one field, and not together with a range search. A JSON value keeps its own type, and an array or an object is refused.
- A **search** finds its page by distance, and then orders that page. Ties stay in the order of distance. A group is placed by its best row.

- Aggregates of a field pass over nulls. With no values left, `count` is 0 and the others are null.
- The sum of an integer field is an exact Int64, and is refused if it overflows. Other sums, and averages, are doubles, whose last digits may vary between calls.
- JSON arrays or objects that are [equal in a filter](../../docs/compatibility.md) form one group, which shows any one of their spellings.
- Groups come in the order of their values. `order_by=["count(*):desc"]` with a `limit` gives the largest.
- There can be 16 fields to group by, 64 output fields and 16,384 groups, counted before the limit. More are refused.
