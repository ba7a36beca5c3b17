# The soak that failed

`TestSpaceLevelsOffUnderChurn` failed in CI, having failed once before on shared cores. The figures are means over sixths of the run.

    --- FAIL: TestSpaceLevelsOffUnderChurn (93.16s)
        338500 rows were written
        heap KB: query                   25319     46431     56676     60544     66892     74165
        heap KB: stream                  29310     55309     67426     75156     82430     88197
        store KB: collections             2602      6014      3946      5308      6133      8134
        store KB: collections grew from 4673 to 7200
        store KB: takedowns                282      1084       926       853      1024      1216

## The cause

The store did not grow. It dipped in the middle third, which is the test's baseline. Most of the folder is files that were replaced in the last 5 to 15 s and await collection, so its size follows the pace of the writes.
At full pace it holds about 7,500 KB, as it does in 9c5d3a5 and 0f898bb2, and five runs of 8 to 12 minutes stayed there. But the writer makes one call at a time and skips the turns that it misses.
In CI it wrote 338,500 rows of 450,000, and the record of takedowns dips with the store. We do not know what held it up. Other packages' tests share its disk and cores.

We delayed each sync of the logs by 60 ms in the middle third. Both runs failed, with 332,000 and 349,500 rows. They failed on the three records, which follow the pace too; `collections` dipped, but not far enough.
A third run, with the store slowed as well, wrote 382,000 rows and passed.

## Three more ways to fail

| Output | When | Cause |
|---|---|---|
| `store objects: collections grew from 188 to 257` | 1 of 11 runs at full pace | Views are pruned 64 at a time. Small compactions also become more frequent for the first minutes, and then the count levels off near 200. |
| `heap KB: index grew from 6134 to 16211` | 4 of 7 runs whose cores became very crowded late, on all three builds | An idle index node has 6 MB. Samples reached 41 MB, probably because they fell within jobs. |
| `store KB: .drafts grew from 0 to 18` | 1 of 9 crowded runs | The last sample met a put that was under way. |

## The heaps

The stream nodes' rise is their bounded table of recent deletes, which is full after 150 s. The query nodes' was [bug 891](../bugs/bug-891-searchers-keep-closed-indexes.md), which is fixed.
Between the fourth minute and the twelfth, three stream nodes together still gain 7 MB, and two query nodes 3 MB. That was [seen before](../log/horizon.md#the-soak), and is still not traced.

## The new test

The rows, their pace, the horizon and the factor of 1.3 are unchanged.

- It writes all 450,000 rows, however long that takes, and samples every 20 batches.
- If the last third was written faster than the second, the limits of the store and of the query nodes' disks and heaps rise by that ratio. At an even pace they are as before.
- The store's objects under `collections` may rise by one block of views more. Base files are counted apart, with the old allowance.
- The index node is judged by its least heap in each third. For a steady leak that is stricter than the mean.
- A draft counts only once it is old.
- Files that have outlived 300 batches are new measures, in the store and on query nodes. They get no allowance for pace. A sound cluster has almost none, so no garbage hides a leak from them.

The last makes up for the other allowances, with one exception: in a run that speeds up, a leak in a query node's heap must be larger than before to be seen.

Measuring at rest would have been simpler, but would miss a collector that falls behind only under load.

| Planted fault | Old test | New test |
|---|---|---|
| Half of the replaced files are never deleted | caught | caught |
| One in twenty is never deleted | **missed** | caught |
| Collection falls behind by half a second each second | caught | caught |
| Views are never pruned | caught | caught |
| Dropped collections are never swept | caught | caught |
| Query nodes leave some images behind | caught | caught |
| Query nodes leak a quarter as much as they take for codes | caught | caught |
| `-horizon 168h` | caught | caught |

Our first version missed the last, since it measured the pace over the whole horizon. It now allows for a ninth of the run at most.

## Margins

The final test passed 29 runs of 29, nine or ten at a time on eight cores, with nodes sized for 32. Nine had no other stress. Nine had 32 busy loops beside them from the 60th second.
Eleven had their syncs delayed by 60 or 400 ms, early, in the middle or late. All were on tmpfs, so a real disk's stalls were only imitated.

Each figure is the last third as a share of its limit. A measure that is perfectly level scores up to 0.77.

| Measure | Median | Worst |
|---|--:|--:|
| Store KB: the three records | 0.77 | 0.86 |
| Store KB: collections | 0.70 | 0.82 |
| Heap: query | 0.74 | 0.82 |
| Goroutines, in the worst role | 0.77 | 0.82 |
| Metric series, in the worst role | 0.76 | 0.79 |
| Heap: gateway | 0.76 | 0.79 |
| Disks, in the worst role | 0.75 | 0.77 |
| Store objects, in the worst folder | 0.61 | 0.75 |
| Heap: meta, index and stream | 0.62 | 0.65 |
| etcd's keys | 0.58 | 0.61 |
| Old files, and all others | 0.25 | 0.27 |

In 21 runs of earlier versions, `store KB: collections` reached 0.86.

## An independent reading

A reader who had not written the new test found it looser in four places, not one. All four are now mended, so the section above describes a test that is gone in these respects.

| Looser | Now |
|---|---|
| The allowance for pace had no cap, and scaled the whole query heap. At a speed-up of 1.28, any steady leak there passed | There is no allowance. No stretch of 20 batches is written faster than the same stretch of the third before, so a stall is repeated and the baseline is never the slower. At an even pace nothing waits |
| The 64 objects for a block of views covered every file of the collections | Views are counted apart. The other files get the old 8, and two more for each extra seal in the last 15 s |
| Young drafts were left out of the count of objects, though only their size flaked | They are counted |
| The index node's least heap missed memory that grows with each job | What it allocates for each row is a new measure. That counts every job, where the old mean met one only by chance |

**A wrong guess.** With the views counted apart and no allowance, the other files went from 110 to 149 against a limit of 150. The rise came at about 50 s in all five runs, so we took it for the end of a warm-up, and made the run 150 s long.
Two of five runs then failed, from 97 to 138 and from 95 to 140. The count does not step: it swings between 90 and 150, about once in 85 s. Seals rose from 37 to 56 in each 15 s meanwhile, probably because compactions ask for a seal to carry their commits.
So the first test's limit was wrong for this measure, and the allowance now follows the count of seals, up to a doubling. A leak of files still shows in the old objects, which get none. The run is 90 s again.

**Allocation is level.** It was 1,150 to 1,200 bytes a row in every third, at 0.78 to 0.80 of its limit. With a planted fault that makes each job take 20 KB more than the last, it went from 4,214 to 7,367, and only this measure failed.

The final test passed six runs of six, side by side on a machine with a load of 60 to 110. In one, the test's own process was stopped for 0.4 s of every 0.9 through the middle third. `-horizon 168h` still fails.
The files of the collections were at 0.63 to 0.81 of their limit. We did not repeat the other planted faults, since no limit that caught them has risen.
