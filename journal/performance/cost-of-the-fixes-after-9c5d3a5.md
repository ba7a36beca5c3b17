# What the fixes after 9c5d3a5 cost

This is not known yet. The one comparison so far ran on a virtual machine whose host was busy, so its latencies show the host.

It alternated 9c5d3a5 and 2622e776 on the standard workload: 1M rows, 4,000 queries a second, 8 cores of an AMD EPYC, and windows of 20 s.
The wait is summed over the machine's 32 virtual cores, in runs of 58 to 79 s.

| Build | Waited for the host, in s | Strong p99, in ms | Delete p99 | Queries a second of a busy core | Recall |
|---|---|---|---|---|---|
| 9c5d3a5 | 347, 158, 142 | 412, 22, 79 | 406, 28, 101 | 990, 830, 929 | 0.970, 0.974, 0.968 |
| 2622e776 | 244, 74, 253 | 154, 44, 5,001 | 187, 49, 251 | 865, 833, 824 | 0.985, 0.984, 0.988 |

By the medians, a query takes about 11% more processor time. The likely cause is the margin of recall (bugs 332 and 455), which probes 45 to 58% more cells in replays.
In the last run, queries reached their timeout of 5 s. Nothing shows that the host alone caused that, so it is a lead. The comparison must be repeated at 10M rows on a quiet host.

Other costs are in each bug's file. The largest are these:

- With stateless gateways, each delete's reply waits 50 ms (490).
- A switch with forwarding scans both collections on one gateway. A million rows took 19 s, so billions would take days.
- After 8 s without the store, a shard with one replica down refuses takedowns (131).
