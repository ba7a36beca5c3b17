# Waves of compaction at the full load

**The long-run rate of the standard workload is probably 2.2 to 2.5 rows rewritten for each inserted, and not 1.45.** The 1.42 that follows a load is the planner's fixed credit for early work. It is too little,
and the shortfall comes back as a wave. The real run's mean was about 2.2, and the rest of the claim is from a model. With the cure below, [real machines](../performance/full-load-on-a-small-budget.md) then ran at 2.25 for eight minutes, as the model had said. No longer run has been made.

## The evidence

[The run on real machines](../performance/plan-for-the-full-load.md) loaded 260M rows into 6,255 regions, and then took 60,000 inserts and 15,000 deletes a second for 90 minutes, with some pauses. It is one run, and the counts of rows are good to about 5M.

| Live rows | Rewritten for each inserted | Regions at the end | Compaction's debt, rows | Cores of the index nodes |
|---|---|---|---|---|
| 265M to 345M | 1.42 | about 6,800 | under 0.1M | about 2.6 |
| 350M to 394M | 2.61, rising to about 3 | 7,831 | 1.6M in the first third | 4 to 6 |
| 394M to 425M | 3.1 to 3.8 by the minute | about 8,880 | 16M in the first ten minutes | 6 to 7 |
| 425M to 442M | 1.2 to 1.6 | about 9,100 | not read | 2 to 4 |
| 448M to the end, at 460M | 2.9 to 3.2 | 9,518 | 0.9M in the last ten minutes | over 5 |

- Until 345M rows almost no region was due. Nearly every compaction was early, and paid for by the [credit of 1.5 bytes for each inserted](load-memory.md#waves). That credit also pays for reading dead rows, which leaves 1.42.
- From 394M to about 420M rows, `pending_index_rows` fell steadily from 164M to 113M. It then dropped to almost nothing within 20 s, when the coordinator's power was cut. So that backlog was in the planner's memory only.
- The index node that is kept for seals stored 31.5 MB/s with no compaction, 37 at a rate of 1.45, 44 at 2.7 and 52 at 3.55. The rise is evicted rows, so **a compaction evicts 12 to 18% of its rows.**
- After a pause of about two minutes, in which compaction rushed, the rate was about 0.1 for three minutes.
- The rate was also about 0.3 for the last 100 s of one window, among faults. We have not shown why.

The judged window's thirds ran at 3.55, 2.00 and 2.73. Their bounded p99s were 69, 64 and 83 ms, and their strong ones 91, 127 and 109, each among faults. So this run does not show what a wave alone costs a search.

## A model

The model runs the production compactor, with its thresholds, credit and budget, on regions that are only counts of rows. It plays the seals and the jobs itself. A job drops dead rows, splits a region of over 64,000,
and passes a share of its rows to eight other regions, as [eviction](deletes-and-compaction.md) does. After the load, the sources of inserts drift from region to region.
It leaves out crowded cells, placement and faults, and it treats checkpoints as deltas.

**The share that is evicted is the one figure that we fitted.** We fitted it before we had the estimate above, and [a bulk load](bulk-load.md) has evicted about a quarter. These replays have the real run's pauses and restarts, at a fifth of its size unless marked, scaled up.

| | Real | None evicted (full size) | 17% | **20%** | 23% |
|---|---|---|---|---|---|
| Regions after the load | 6,255 | 4,915 | 5,925 | **6,255** | 6,385 |
| Regions at 307M rows | 6,425 | 5,608 | 6,115 | **6,405** | 6,535 |
| Regions at 350M rows | 6,820 | 6,132 | 6,565 | **6,840** | 6,935 |
| Rate from 286M to 307M | 1.42 | 1.42 | 1.42 | **1.42** | 1.42 |
| The wave begins near | 355M | none by itself | 378M | **362M** | 348M |
| Rate from 350M to 394M | 2.6 | 1.3 | 2.0 | **2.8** | 3.5 |
| Overdue rows at 395M | 164M | 75M | 186M | **155M** | 135M |
| Rate from 395M to 424M | 3.5 | 3.0 | 3.9 | **3.8** | 3.8 |
| Rate from 431M to 447M | 1.6 | 1.4 | 2.1 | **1.9** | 1.4 |
| Regions at 447M rows | 9,200 | 8,057 | 9,675 | **9,895** | 9,945 |

The exact match of 6,255 is luck. The model has the plateau, the start of the wave and its backlog. **It ends with 8% too many regions, and does not have the second wave,** from 448M rows, where it gives about 2.
That wave ran at just the budget, with little debt. It may be the rule that a collection's deltas and checkpoints may weigh no more than its bases, which would catch all the untouched regions of a load at once.
In the model that rule starts to act at about 410M rows, and causes up to a fifth of the jobs. We have not checked it against the real view.

## Three causes

1. **Evicted rows count as added, and earn no credit.** With a fifth evicted, a rate of 2.5 adds half a row to the neighbours for each row inserted. Both the credit and [the figure of 1.45](../performance/full-load-with-headroom.md) left those out.
   With no eviction the model's long-run rate is 1.4 to 1.6, and with 5%, 15%, 20% and 30% it is 1.6, 2.2, 2.5 and 3.5. So for 35 minutes the planner did three fifths of the work that was accruing. Then the regions of the load reached their thresholds together.
   The model has this wave with no pause at all: by ten minutes, 1.09, 1.43, 1.43, 1.80, 3.75, 3.41, 2.22.
2. **An outage was taken for a load.** At 382M rows, searches failed for over a minute while inserts went on. Seals queued with nobody searching, which is the sign of a bulk load. A load ends when the rate of writes has halved,
   and that next happened in a pause of 12 s, four minutes later. Every region that had gained 30% was then marked as left overfull by the load, and was rewritten at the whole budget until the coordinator changed.
   We infer this from the backlog. The model has 155M overdue rows with the outage, and none without it.
3. **A pause of 6 s makes every region due that has gained 30%.** That is meant for the end of a load. The rush is charged to the credit, down to a twentieth of the collection, which takes three minutes of inserts to pay back.

We first guessed that the thresholds were spread too little. They are not the cause: with no eviction the same thresholds give no wave in the first 80 minutes, and a smaller one then.

## What a level rate takes

These are rates by ten minutes from the end of the load, with a fifth evicted, at 6% of the full size. Each is one seed.

| Credit | The first 80 minutes | Hours 3 and 4 |
|---|---|---|
| 1.5 for each byte inserted, as now | 1.09, 1.43, 1.43, 1.80, 3.75, 3.41, 2.22, 2.10 | 2.56 |
| And for each evicted | 1.53, 2.04, 1.98, 1.92, 2.46, 3.21, 3.12, 2.52 | 2.53 |
| **And 0.55 more for each that a compaction drops or evicts** | 1.84, 2.47, 2.42, 2.42, 2.42, 2.93, 2.41, 2.00 | 2.51 |
| 1.55 and 0.7 | 2.06, 2.77, 2.72, 2.72, 2.71, 2.70, 2.69, 2.72 | 2.70 |

So the rate can be level without raising it in the long run, but it is then level at about 2.4, or 2.2 if 15% are evicted. **A window that holds 1.45 measures the first half hour after a load, and not the steady state.**
The next run should count evicted rows, and plan its index nodes and links for 2.5.

## The cure, and what it costs

The model is [`standin_test.go`](../../internal/role/coordinator/planner/standin_test.go). These figures are from it, with 17% evicted. Each change was tested by itself.

**Evicted and dropped rows earn credit,** as in the third line above. That follows whatever share a collection really evicts. Writes release it, up to the usual budget of 3.
Without that limit, compactions that evicted 60% paid for each other, and rewrote 430M rows for 12,000 inserted.

| | Before | After |
|---|---|---|
| Full size, by ten minutes from the sixth, one seed | 1.46, 1.42, 1.40, 2.00, 3.35, 3.10, 2.41 | 2.25, 2.22, 2.20, 2.18, 2.17, 2.68, 2.73 |
| At 6% of that, three seeds: least and greatest ten minutes of two hours | 1.38 and 3.27 | 1.74 and 2.97 |
| Mean of those two hours | 2.11 to 2.14 | 2.27 to 2.31 |
| Mean of the next two | 2.26 to 2.34 | 2.27 to 2.30 |
| The same with no eviction | 1.49 to 1.51 | 1.52 to 1.53 |
| Share of rows that are in no base, which stands for a search's cost: first two hours, and next two | 0.280, 0.279 | 0.271, 0.279 |

So it costs 8% more rewriting in the two hours after a load, and **half as much again in the first half hour.** On the real machines that is by our estimate 1.3 more cores of index nodes, and the query nodes' loading of the outputs.
Writes that pause for 20 s in every 2 or 10 minutes paid 13% more in their first hour.

**A surge counts as a load only if it wrote a twentieth of the collection.** After an outage and a pause, the model had a quarter of its rows overdue and a rate of 2.96. It now has none, and stays under 2.5.

**Early work passes over a region whose owners are not ready.** Only the best region was considered, so one that had a single copy, or an owner in doubt, stopped it all.
With one region in 16 like that, the rate was 0.77, and is now over 2. This may be what the real run met among its faults.

### What lost

We stopped charging for compactions in a pause, to remove the lull that follows ("planner: compactions in a pause cost no credit"). Writes in bursts of 20 s then rewrote 4.64 rows for each inserted, in place of 2.54,
and bursts of two minutes 2.74 in place of 2.20. The pause had taken every region that had gained 30%, and the credit went on those that had gained less. A lull harms no search, so we took that back.

### What is left

- A load or a long pause is still followed by two or three minutes with little compaction, and a pause still starts a rush. While the collection is searched, the least budget bounds that rush.
- The second hour still swings by up to 30% about the mean. We have not separated the limit on old checkpoints from a credit that is slightly short. A credit of 1.55 and 0.7 was flat, but cost 5 to 8% more for good.
- If 30% are evicted, the long-run rate of 3.5 is over the credit's limit, and the first half hour runs at 2.6 to 2.9.
- No metric counts evicted rows. Not counting them as added would lower the long-run rate towards 1.5, and raise a search's cost. We have not tried it.
