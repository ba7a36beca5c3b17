# The baseline

**d776977** is the first whole cluster. A sealed segment belongs to its shard, a query visits them all,
and stream nodes scan the growing rows flat. Later speed is measured against it.

    git worktree add ../baseline d776977 && go build -C ../baseline -o /tmp/baseline ./cmd/tidewater
    SERVER=/tmp/baseline scripts/tidewater-run.sh 8 --rows 1000000 --sweep 2800,3000,3400 --warm-up 6s --duration 30s
    SERVER=/tmp/baseline scripts/tidewater-run.sh 8 --rows 9700000 --sweep 1600,1800,2000 --warm-up 10s --duration 40s

On 8 vCPUs of an AMD EPYC Milan (AVX2), at 128 dimensions, under all the standard conditions:

| Rows | Highest pass | A core | Recall | CPU ms a query: all = gateway, query, stream, index | Memory, disk a row |
|---|---|---|---|---|---|
| 1.1M | 3,000 queries/s | **375** | 0.971 | 2.05 = 0.58, 0.67, 0.69, 0.09 | 4,257, 2,107 |
| 10.0M | 1,800 queries/s | **225** | 0.956 | 3.51 = 0.73, 1.95, 0.69, 0.11 | 481, 1,628 |

Those are the best runs. At 1M another passed at 2,800, and two missed at 2,800 and 3,000 with a strong
p99 of 101 and 135 ms. At 10M two rounds passed at 1,800, an earlier run at 1,600, and a last round
failed even there. 2,000 failed both times. [The earlier builds' entry](earlier-builds.md) has them all.
Memory at 1M is mostly garbage from the bulk load, which this commit is slow to give back.

Past saturation it collapses: offered 2,000 queries/s at 10M it answered 787, and offered 3,300, 97.

## What measuring taught us

- **Our guesses were twice too high for the routed design.** We expected 1,300 queries/s a core or more,
  from runs on other machines, and began the first sweep at 8,000. Every step was overloaded. That wasted
  the run but found a fault: under overload the recall tuner's samples starved, so it stayed at its
  cautious first effort (recall 0.98, 1.9 ms a query), which kept up the overload. See eb96d99.
- **A fresh load hides compaction.** The benchmark compacts everything before it starts, and at 10M no
  region then came due for the first 600,000 queries. `--sweep` carries one collection through several
  rates, and a short `--soak` ages it faster. Even so, windows of 35 s rewrote 0 to 4 regions. They should be minutes long.
- **CPU a query falls as load rises**, from 1.86 ms at 2,000 queries/s to 0.96 at 8,000, as batches grow
  and wake-ups are shared. Compare costs only at one rate, or each at its limit.
- **Clusters side by side share a disk.** We ran a soak beside a load of 32M rows to save time, and cannot
  now say for sure whose fault its 3 s write stalls were.
