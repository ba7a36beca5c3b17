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
