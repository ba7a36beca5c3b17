# Pooling samples among gateways that have their own read replicas

## The problem

Two minutes into the full rates at 260M rows, seven gateways probed 838 to 1,334 cells a search, and ten minutes later 685 to 834. Their estimates of recall were 0.978 to 0.989.
Each had only 186 to 282 samples, and their cautions were 1.0, 1.1, 1.1, 1.2, 1.5, 1.6 and 3.8, for the same traffic.

A sample and its blend search about 20,000 cells on every query node, one step after another, and the sampler then rests. So a gateway took about 1.5 a second at first, and then 3 to 5. The blends' budget and gain settle after 600 of them, and the correction after 1,024.
That took about five minutes, and does so after every restart. Stateless gateways already pooled their samples through their polls. These had no polls, and on one machine samples are too cheap for that to show.

## Options

| Option | Verdict |
|---|---|
| Rest less | Samples took 2.4% of the query nodes' time. Four times as many would cost about what they save |
| Trust a young class sooner | Its margin is what keeps promise 12 for the first hundred searches |
| Relay through one gateway | Fewer calls, but the history is lost when that one restarts |
| **Each gateway asks up to eight others once a second** | Seven times the samples for 42 small calls a second. A gateway that restarts gets each peer's last 256 at once |

It begins at 50,000 cells of 128 dimensions, or a sixth as many of 768, so that thousands of small collections cost no calls.

## What it gains in replays

Each line is eight replays by `recallbench`, less their first fifth, in which a sample or a blend keeps the sampler for the time shown. A pool is modelled as one quicker sampler.
The times are those seen at 260M rows, and estimated for 30M × 768, but the recorded collections are small.

| Rows | Seconds since the start | A sample, ms | Recall | Cells | The worst of 32 sorts |
|---|--:|--:|--:|--:|--:|
| The benchmark's, 4M | 100 | 330: alone | 0.987 | 214 | 0.977 |
| | | **47: a pool of seven** | 0.982 | 167 | 0.967 |
| | 600 | 330 | 0.980 | 160 | 0.965 |
| | | 47 | 0.980 | 155 | 0.963 |
| Text recipe, 3M × 384 | 40 | 500: alone | 0.994 | 630 | 0.990 |
| | 420 | 500 | 0.988 | 425 | 0.979 |
| | | **170: a pool of three** | 0.986 | 373 | 0.973 |
| | 1,500 | No limit | 0.984 | 347 | 0.967 |

**This is probably most of why [30M wide rows](../performance/full-load-with-headroom.md#the-wide-rows) had a recall of 0.991.** Their sampler rests six times as long, and their windows were 40 and 420 s. That run kept no count of samples, so we cannot be sure.
What is left above 0.98 on text is [the first round](surplus-recall.md#what-holds-recall-high), which is sized for the flat class. That class has two fifths of the searches and misses 0.02, while the others miss 0.003 to 0.014.

## A fault of the older pool

A gateway moved its caution by what anybody's blend had missed. So all moved alike, and none could find its own level. In a unit test, a gateway that joined a pool whose caution was 3 ended at 4.3. We had expected it to stay at 1, but its first budget is stricter.
A blend's sample now has the caution at which it was searched, in a field that blends did not use, and its misses are scaled to the learner's own.

## What pooling made worse

On the machines, one scrape found two of four gateways at 1,614 and 1,970 cells, where they had about 720 a minute before and after. We take it for a false alarm of [the test for a rise](../bugs/bug-196-recall-after-a-class-becomes-harder.md), since nothing else had changed.
That test counts samples, so a pool of seven has its false alarms seven times as often, and every gateway sees the same samples.

In a large collection its threshold now grows with the logarithm of the pool's size, from 5 to 9.5. These are three runs each of the unit tests' model, for 30 minutes at 25,000 searches and 40 samples a second.

| Threshold | Surges above 1.3 times the usual cells | Their seconds | The worst second, over the usual | Recall in the 5 s after searches become three times as hard |
|--:|---|---|---|---|
| 5 | 2, 1, 3 | 16, 6, 19 | 2.3, 1.7, 2.0 | 0.985, 0.974, 0.975 |
| **9.5** | 0, 0, 0 | 0, 0, 0 | 1.1, 1.1, 1.1 | 0.968, 0.972, 0.962 |
