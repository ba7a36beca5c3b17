# Batching while clients have latency to spare

## The problem

Messages, scheduling and the logs' rounds are nearly half of a query's processor time. They were batched [only when processors were scarce](waiting-under-pressure.md), so at half its highest rate a cluster spent almost twice as much on each query.
Its median was then 1.4 ms, against a limit of 80 at p99.

## Who can spare the time

Independent users (an open loop) call just as often if each answer takes 7 ms longer. Clients that wait for each answer (a closed loop) do not: eight of them would fall from 5,500 searches a second to about 1,000.

| Signal | Verdict |
|---|---|
| The rate of calls | One client in a loop makes 1,200 a second, which is as many as an open loop worth batching |
| The calls under way | It spares a lone client, but 32 in loops look like any crowd |
| **Whether the rate falls during half a second of batching** | Chosen, with both of the above as conditions. Only this one was built |

A gateway [repeats the trial](../../internal/net/transport/openloop.go) at growing intervals, up to 50 s. Only after a verdict does it ask the nodes that it calls to batch, and a read replica passes that on to the leaders.
A node with clients of its own ignores such asks. Otherwise one wrong verdict would hide the difference from every other gateway's trial, and they would all keep each other batching.

## What it gained by itself

The builds took turns three times on an idle 32-core machine, with `tidewater up` on 16 cores, 1M rows of 128 dimensions, three shards and `--soak`. Each window was 15 s. The machine's processors waited 0.4 to 1.2 s for their host in each run of 100 s.

| | 3,500 queries/s: before | After | 8,000: before | After |
|---|---|---|---|---|
| µs a query, all roles | 2,289, 2,311, 2,322 | 1,330, 1,332, 1,313 | 1,275, 1,261, 1,220 | 1,049, 979, 977 |
| Gateways | 776 to 791 | 447 to 492 | 470 to 489 | 357 to 382 |
| Query nodes | 596 to 639 | 532 to 539 | 467 to 484 | 443 to 460 |
| Stream nodes | 823 to 847 | 218 to 244 | 223 to 248 | 123 to 139 |
| Bounded median; worst p99, ms | 1.4; 4.6 | 8.6; 19.6 | 3.6; 12.7 | 9.3; 22.3 |
| Strong | 2.0; 6.1 | 15.6; 22.0 | 7.1; 16.1 | 16.3; 24.9 |
| Delete | 2.5; 6.5 | 19.5; 26.1 | 9.4; 19.0 | 19.8; 28.6 |

| The same runs, with `test/latency` | Before | After |
|---|---|---|
| One client's bounded median, ms | 0.83, 0.75, 0.88 | 1.04, 0.87, 0.99 |
| Its strong median | 1.26, 1.02, 1.04 | 1.16, 1.09, 1.10 |
| 8 clients in loops, searches/s over their first 10 s | 5,274, 5,576, 5,925 | 4,920, 5,128, 4,651 |
| 32 clients | 13,744, 14,340, 14,640 | 12,795, 12,856, 12,196 |

**It saves 42% at the lower rate and 20% at the higher, and cannot raise the highest passing rate,** where processors are scarce and everything was batched already.
Closed loops lose about an eighth in their first 10 s, which hold two trials. By arithmetic that falls to 1% after a minute.
The lone client began as the load ended, and its first calls were still batched: its bounded p99 was 10 ms in place of 4.

## The tail comes first

Batching added 9 to 20 ms to the p99s, which a cluster with stalls may not have. So after those runs we added a second condition: a gateway does not choose to batch while one search in 500 would take 55 ms with it.
That is tested only on a model of the clients.

With that condition, and 1,200 queries a second through one gateway on nine cores, the strong median and p99 were 12 and 21 ms. Through a stateless gateway they were 24 and 36. Each is one run.
