# The marketplace workload, and real embeddings

## The problem, and why the benchmark missed it

Real searches are filtered, ask for 100 rows, or come from a few typed words. At 5685f9e such searches could have poor recall while
the recall metric looked fine. The benchmark could not show this, for three reasons. Its queries were drawn as its rows were. Each run
had one k and one family of filters, so the server only ever had to tune itself for one kind of search. And it reported one mean, after
the warm-up. In the first run below that mean is 0.979, while one kind gets 0.901.

`tidewater bench --workload marketplace` sends [thirteen kinds of search](earlier-results.md#the-marketplace-workload) at once, and judges each.

## Choices

**It is the same benchmark.** The schedule, the record of writes and the checks are the standard workload's. Only the source of rows and
searches differs, and k and the filter now travel with each query. Fields are pure functions of the seed and the row's number, as vectors are,
so several load generators can share a run. Synthetic and real vectors go through one table of kinds.

**Products come and go.** With a fixed set of products, churn would pile ever more copies on each. So each gives way to a new one once
per catalogue's worth of inserts. Over five catalogues' worth, a product has between 90 and 110 copies on average.

**Each kind is sampled on its own.** A thousand evenly spaced samples would hold twenty of a kind that is 2% of the traffic. So each kind gets
`--recall-samples` of its own, and its first hundred as well. The overall recall still comes from evenly spaced samples, so it is that of the traffic.

**A kind fails when it is more than three standard errors below its target.** A run makes 26 comparisons. By the normal approximation, a server exactly
on target for every kind would fail almost half of its runs at two standard errors, and one in thirty at three. The price is that small samples
prove little. Our first runs on real embeddings had about 110 keyword queries in the window, and all passed, at 0.947 (Debian), 0.946 (WordLlama, 580,000
rows) and 0.933 (MiniLM, 160,000). With about 850, the last two models failed. Read the means too, and run for 50,000 queries.

**An answer with fewer than k rows can be right.** A small seller may not have ten listings. Such answers go to the brute force, up to
`--recall-samples` of them beyond those sampled, and are wrong if it finds more rows that were surely live. Choosing filters that always pass k
rows would have been simpler, but would have left out the searches that must look everywhere.

**The gateways' estimate is compared with the mean of the kinds that share its labels.** The metric cannot tell a vague query from a
listing, nor a query's own category from another. The searches for just-written rows, 3% of the traffic, also count towards two of the estimates
but not towards their truth. We first wrote the label for a filter's shape ourselves, and found no estimate for five kinds, because the server reads
equality as `in`. The benchmark now asks the server's parser.

**Real embeddings come from WordLlama**, because its weights are inside a PyPI package and it needs only NumPy to run. Plain text has no categories,
so a listing's is whichever of the first 50 listings is nearest. Queries get noise of 5% of their length, so that no two are equal.

## Before: 5685f9e

These are single runs with seed 1, on a machine that had much other work. Cells give the recall in the window with its standard error, and then
the recall of the first hundred. Every run passed the checks of answers and promises. The condition on compaction was waived.

The synthetic marketplace had 1M rows of 128 dimensions, at 200 queries/s for 40 s after 10 s of warm-up. The cluster and the load
generator shared four cores of their own. The run that asked for 0.99 followed the other, on the same collection.

| Kind | Default | Asking for 0.99 | Default: p50, p99 ms |
|---|---|---|---|
| `similar` | 0.974 ± 0.003, 0.979 | 0.994 ± 0.001, 0.993 | 1.8, 5.4 |
| `similar-100` | 0.973 ± 0.003, 0.983 | 0.993 ± 0.001, 0.993 | 2.0, 5.8 |
| `category` | 0.988 ± 0.002, 0.988 | 0.995 ± 0.001, 0.992 | 5.6, 12.9 |
| `categories-100` | 0.991 ± 0.001, 0.997 | 0.997 ± 0.000, 0.997 | 4.5, 10.6 |
| `price-10%` | 0.986 ± 0.002, 0.989 | 0.995 ± 0.001, 0.997 | 3.9, 9.2 |
| `price-10%-100` | 0.963 ± 0.002, 0.980 | 0.995 ± 0.000, 0.994 | 4.4, 10.6 |
| `price-1%` | 0.980 ± 0.002, 0.980 | 0.997 ± 0.001, 0.996 | 4.0, 10.2 |
| `category-and-price` | 0.997 ± 0.001, 0.996 | 0.994 ± 0.001, 0.990 | 9.7, 17.3 |
| `seller` | 0.988 ± 0.002, 0.995 | 0.996 ± 0.001, 0.999 | 5.3, 12.0 |
| `other-product` | 0.973 ± 0.002, 0.977 | 0.992 ± 0.001, 0.994 | 1.9, 6.6 |
| `other-category` | 0.954 ± 0.004, 0.950 | 0.995 ± 0.001, 0.993 | 5.8, 11.3 |
| `vague` | 0.901 ± 0.009, 0.890 | 0.981 ± 0.003, 0.983 | 1.9, 5.1 |
| `vague-price-100` | 0.935 ± 0.005, 0.941 | 0.983 ± 0.002, 0.983 | 3.7, 10.3 |

Both runs failed: the first on `vague` and `vague-price-100`, and the second on `vague-price-100`. After the first, both gateways' single recall metric read 0.9575.

The real embeddings ran for 150 s at 300 queries/s, but for Debian's, which ran for 60 s at 100. Debian's package descriptions were embedded by
the documented command. The other two are of the one-line summaries of PyPI's packages, by WordLlama (256 dimensions) and by all-MiniLM-L6-v2 (384), for which the
repository has no script. These runs shared their cores with other work, so we give no latencies; WordLlama's missed the Strong limit, at 92 ms.

| Kind | Debian, 40,000 rows | WordLlama, 500,000 | MiniLM, 100,000 |
|---|---|---|---|
| `similar` | 0.967 ± 0.003, 0.974 | 0.963 ± 0.002, 0.959 | 0.967 ± 0.002, 0.950 |
| `similar-100` | 0.959 ± 0.002, 0.977 | 0.964 ± 0.001, 0.981 | 0.963 ± 0.001, 0.980 |
| `category` | 0.996 ± 0.001, 0.997 | 0.995 ± 0.001, 0.996 | 0.996 ± 0.001, 0.997 |
| `categories-100` | 0.996 ± 0.000, 0.996 | 0.996 ± 0.000, 0.996 | 0.997 ± 0.000, 0.997 |
| `price-10%` | 0.993 ± 0.001, 0.993 | 0.983 ± 0.001, 0.977 | 0.984 ± 0.001, 0.972 |
| `price-10%-100` | 0.993 ± 0.001, 0.996 | 0.991 ± 0.000, 0.996 | 0.988 ± 0.000, 0.994 |
| `price-1%` | 0.996 ± 0.001, 0.998 | 0.993 ± 0.001, 0.994 | 0.995 ± 0.001, 0.990 |
| `category-and-price` | 0.997 ± 0.001, 0.998 | 0.995 ± 0.001, 0.995 | 0.997 ± 0.001, 0.995 |
| `seller` | 0.995 ± 0.001, 0.995 | 0.994 ± 0.001, 0.993 | 0.994 ± 0.001, 0.995 |
| `other-product` | 0.979 ± 0.002, 0.978 | 0.976 ± 0.002, 0.980 | 0.980 ± 0.002, 0.970 |
| `other-category` | 0.994 ± 0.002, 0.996 | 0.994 ± 0.001, 0.995 | 0.994 ± 0.001, 0.991 |
| `vague` | 0.947 ± 0.008, 0.950 | 0.921 ± 0.004, 0.937 | 0.934 ± 0.004, 0.942 |
| `vague-price-100` | 0.972 ± 0.002, 0.975 | 0.951 ± 0.002, 0.964 | 0.954 ± 0.001, 0.961 |

The two long runs failed on `vague`, the keyword queries. The metric read 0.958 after WordLlama's, and 0.967 and 0.972 after MiniLM's.

**We expected `other-product` and the price filters to fail too, and they did not.** On catalogues of near-copies they had been seen at 0.77 to 0.90. Here the
gateways settled on about 70 cells for every search. We think that the one-off items keep that number up, where a catalogue of only near-copies lets it
fall, but did not test this. So this workload does not replace a test on such a catalogue.

## A first look at 771d460

This commit lets each search decide how many cells to probe. Under the same commands, every kind met its target. On the synthetic marketplace the lowest were
`price-1%` at 0.971 and `vague` at 0.974; asking for 0.99, the lowest was 0.993 in the window and 0.991 in a first hundred. On 160,000 rows of MiniLM the lowest was 0.978.
No estimate was more than 0.007 from its truth. At this light load a query cost 4.6 ms of CPU with its writes, against 4.1 before.
