# Fewer rounds in a large collection

## The problem

At 260M rows on 24 query machines, searches took 0.12 further rounds each. But of the 19,544 bounded searches in the gateways' logs of slow queries, 40% had two rounds and 20% had three or more.
A round there takes about 20 ms and waits for the slowest of seven machines. The rules had weighed rounds only by their processor time.

They also took those rows for hard ones. The first round had grown beyond √2 times the usual, from where [more second rounds are allowed](effort-on-text.md), because the cells that a search needs grow faster than the cube root that sets the usual.

## Options

Each line is six replays of 600,000 searches by `recallbench`, on 4M of the benchmark's rows, where the codes lose 0.0043. Third rounds are from two shorter replays. Replays of one setting differ by about 5% in cells.
The first line lowers the threshold for hard data, to imitate the large collection.

| Second rounds aimed for; overshoot | Recall | Cells | Searches with a second round | With a third | The worst of 32 sorts |
|---|--:|--:|--:|--:|--:|
| 11%; 1.3: as at 260M rows | 0.980 | 158 | 11% | 0.83% | 0.964 |
| 6%; 1.3 | 0.980 | 158 | 6.7% | 0.49% | 0.963 |
| 6%; 2.5 | 0.979 | 156 | 6.3% | 0.02% | 0.962 |
| 3%; 1.3 | 0.981 | 172 | 3.1% | 0.15% | 0.966 |
| **3%; 2.5** | 0.980 | 164 | 3.2% | 0.01% | 0.964 |
| 3%; 4 | 0.981 | 171 | 2.9% | 0 | 0.965 |
| 2%; 2.5 | 0.983 | 183 | 2.0% | 0.01% | 0.968 |
| 1.5%; 1.3 | 0.984 | 190 | 1.5% | 0.06% | 0.969 |
| 3%; 2.5, and a taper with a power of 10 | 0.979 | 151 | 3.3% | 0 | 0.960 |

**So 4% more cells remove seven tenths of the second rounds, and nearly all the third.** The larger overshoot is free: the calibrator gives its recall back to the other searches.
The steeper taper saves about what its thinner margin is worth, so we left it.

A [guessed ceiling](guessed-ceiling.md) that is too low also costs a round, so 0.3% may now be, in place of 1%. We estimate that the further reranks cost about what those rounds did. That was not replayed.

## Two rules that assumed 6%

The first round counted as oversized after 64 searches in a row had needed no other, which at 3% happens by chance one time in seven. That made samples look worse than they were, so a large collection now waits for 128.
The round also shrank half as quickly after a surge, and [bug 342's test](../bugs/bug-342-nprobe-runs-away.md) failed, with 2.65 times the cells against a limit of 2.5. An oversized round now shrinks as quickly as before, and the test has 2.30, where it had 2.37.
That is one seed, and it says little. Over 41, the surge ended at 620 cells against the old 597, the median ratio was 2.05 against 1.96, and the worst 3.9 against 3.3.

## As built

These are twelve replays each, with both thresholds for hard data lowered alike. A cell has the cells, and the searches with a second round and with a third.

| Rows | Before | After | The worst sort: before, after |
|---|---|---|---|
| The benchmark's, 4M | 158, 11%, 0.83% | 162, 3.4%, 0.01% | 0.964, 0.964 |
| Text recipe, 3M × 384 | 321, 22%, 2.6% | 365, 10%, 0.03% | 0.968, 0.970 |
| 1M × 768 | 309, 28%, 2.6% | 353, 15%, 0.02% | 0.970, 0.972 |

**On text it costs 14% more cells,** which the rounds saved only partly repay. Filtered searches, and collections of up to 100,000 cells, are as before.

## On the machines

With 317M rows on 32 query machines, searches took 0.05 further rounds, and about 750 cells. Of 3,173 slow bounded searches, 63% had two rounds, 15% three, and seven had four. In the build before, 15% had four or more.
So searches with further rounds are still most of the tail. They are wide ones too, with a median of 24 calls in two rounds. [Close calls](close-calls.md) count as rounds in that log, but few of its searches have as few calls as those do.
Reranks rose from 117 to 150 µs a search, more than we had estimated. The higher guess and the eight further machines may both have a part in that.

We guessed that a search whose ceiling was too low is a hard one, and should widen as it repeats. In replays of the benchmark's rows, over nine in ten of those needed no more cells, so that was not built.
