# Charging a conflict once

Reverted: this design is in 941da70, and [lost on safety](#why-it-was-reverted).

## The problem

An independent trial deleted one key and listed it again. Every later pymilvus batch that held the key was several times slower, for an hour.
A call with no timeout was taken to be up to an hour old, and any delete in that time was a conflict, even if the key had been written since. Each challenge makes the client encode its batch again, several times if that is slow.

The rule protects this history: an upsert is lost on its way, the row is taken down, a corrected listing is written, and the retry then replaces it with the content that was taken down.

## Options

| Option | Cost to honest work | What gets through |
|---|---|---|
| Ignore a delete once its key has been written again. This would delete code | None | That history, for every client |
| Challenge only exact repeats | None | That, and a lost upsert's retry over a plain takedown |
| **Ignore such a delete for a client that has passed a challenge since** | One challenge for each client and gateway | That history, only if another thread of the same client passes a challenge between the takedown and the retry |

Only the third was built. A thread makes one call at a time, so a pass shows that its earlier calls are over. For a client with one thread the guard is exactly as strict as it was.
For several threads no rule can be: thread A's old retry and thread B's next batch bear the same identifier, and nothing else. So either every batch pays, or that retry passes.
It brings back no deleted key, since the key is live. Keys that are still down, repeats of applied calls and gaps in the record count as before.

The first design kept the time of the pass only at the gateway that saw it. Behind a round-robin proxy with two gateways, each call would begin at one and pass at the other, and so be charged for ever.
The client's home gateway now reports the time in the reply that every pymilvus write already gets. The shards did not change.

## Result

pymilvus 3.0.5 upserted 1,000 rows of 384 dimensions. Both clusters and the client shared four cores, with the logs in memory. The builds ran alternately, three times each, and each figure is a median of seven batches.

| Milliseconds | ef1d3e8 | 941da70 |
|---|--:|--:|
| A batch with the relisted key | 260, 252, 250 | 59, 51, 37 |
| A batch without it | 57, 48, 53 | 62, 50, 47 |
| The relisting itself, one row and one call | 123, 126, 126 | 128, 126, 127 |

`test_relisted_keys.py` counts the attempts, and plays the histories that must still be stopped. A client whose every batch relists another key still pays each time, and should send retry IDs.

## Why it was reverted

An independent review played the history with two threads on real processes. ef1d3e8 stopped the retry, and this design put back the content that had been taken down ([bug 298](../bugs/bug-298-retry-after-another-threads-challenge.md)).
Web servers commonly share one client between threads, and a takedown outranks speed. So every such batch pays again ([bug 301](../bugs/bug-301-relisted-key-slows-batches.md)), unless it has a retry ID.

A narrower option was not tried: give the discount only on the direct connection on which the client called `Connect`. With no proxy, an attempt should be lost only with its connection, so its retry would come on another.
That needs a sure way to tell that no proxy is in between.
