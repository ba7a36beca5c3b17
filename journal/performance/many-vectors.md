# A search with many vectors

## The problem

A search with 16,384 vectors took 29 s among ten sealed rows, on an idle cluster. The gateway ran eight of a call's vectors at a time. That is enough traffic for a node to count as busy,
so each message then waited for a [4 ms flush](../cluster/batching.md) at both ends, and the call made about 600 searches a second with its processors idle.

## The options

| Option | Verdict |
|---|---|
| Send such a call's messages at once | It spends a packet on each search, where batching gains most. Not built |
| Run 64 at once, always | A call of costly searches would take eight times the share of the query nodes. Not built |
| Choose the number from the limit and the dimension | It cannot foresee a filter's cost, or other callers. Not built |
| One message for each node and batch | The right end, and part of rewriting the request path. It still needs a size for the batch |
| **A window from 8 to 64 that follows each search's time and size** | Chosen |

The window grows by one for each search that ends within 15 ms with under 64 KiB, and halves for any other. Under load it therefore falls back to the old eight. Exact searches and large filters stay at eight or fewer.

## The result

`tidewater up` and the client shared four cores of a busy machine. The builds took turns. One REST call had 8,192 vectors, with a limit of 10, among 50,000 rows of 64 dimensions. Another client searched in a loop meanwhile.

| | Before | After |
|---|---|---|
| The call, s | 10.1, 9.6, 11.2 | 1.3, 1.1, 1.7 |
| The other client's median, ms | 7.7, 5.9, 6.9 | 4.4, 5.6, 7.1 |
| Its p99 | 12.1, 12.1, 11.2 | 12.4, 10.4, 13.0 |
| 16,384 vectors among ten rows, once, s | 28.9 | 1.4 |

A search that needs two round trips on a busy cluster, as those of wide vectors do, may take over 15 ms and so gain nothing. That was not measured.
