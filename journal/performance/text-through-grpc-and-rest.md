# Text, sparse and hybrid search through gRPC and REST

## Question

These searches had been timed only through the Go client. Is either protocol much worse, on a small input or a large one?

## Method

One client sent one search at a time, through pymilvus 3.0.2 and through Python's `http.client`, to a cluster with two query nodes. The protocols took turns, three times each.
Rows had 8 words, 64 dimensions, and a sparse vector drawn from 30 skewed indices. A small search had 3 words or 10 indices, and asked for 10 keys.
A large one had 30 words or 300 indices, and asked for 1,000 rows with their titles and sparse vectors. A hybrid search fused a dense and a keyword search by rank.

The host was overloaded by other work, so the latencies are rough. They are the lowest and highest of three medians, in ms, and include the client's decoding, which pymilvus puts off for output fields.
The gateway's processor time for each search is steadier.

| Rows | Search | gRPC | REST | Gateway, gRPC | Gateway, REST |
|---|---|---|---|---|---|
| 2,000 | small text | 2.9–3.1 | 2.5–2.7 | 0.6 | 0.7 |
| 2,000 | small sparse | 1.5–1.6 | 1.1–1.2 | 0.4 | 0.6 |
| 2,000 | small hybrid | 3.6–3.9 | 3.4–3.5 | 1.0 | 1.3 |
| 2,000 | large text | 10.2–12.2 | 43.8–53.0 | 2.8 | 25.7 |
| 2,000 | large sparse | 11.1–12.3 | 44.6–49.0 | 2.8 | 25.3 |
| 2,000 | large hybrid | 11.3–12.8 | 47.6–52.4 | 4.5 | 26.8 |
| 200,000 | small text | 1.5–2.9 | 1.4–1.5 | 0.4 | 0.5 |
| 200,000 | small sparse | 5.6–6.5 | 5.3–5.9 | 0.6 | 0.8 |
| 200,000 | small hybrid | 3.2–4.1 | 2.1–2.8 | 0.9 | 1.2 |
| 200,000 | large text | 32.6–36.4 | 75.8–80.0 | 4.2 | 27.5 |
| 200,000 | large sparse | 104.6–123.3 | 147.7–168.5 | 5.3 | 29.0 |
| 200,000 | large hybrid | 32.9–37.2 | 70.4–74.8 | 6.8 | 28.8 |

Both gave the same keys in the same order for all 1,020 queries.

## The worst gap

A REST reply with 1,000 sparse vectors took the gateway nine times the processor time of the gRPC one. gRPC sends the stored bytes, and REST spells each number.
`FormatSparse` used `fmt` for that. With `strconv` and a buffer of the right size, three alternating runs of the large sparse search of 2,000 rows took 15.0, 16.5 and 15.3 ms, against 20.0, 24.5 and 23.2 before.
The gap is now about six times. What is left was not profiled. Each row still goes through a map and `encoding/json`, which checks the vector's text again.

The slowest search was the sparse one with 300 indices, at 73 ms of the query nodes' time for 200,000 rows through either protocol. Those indices are skewed as the rows' are, so nearly every row shares some.
