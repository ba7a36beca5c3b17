# Bug 342: a gateway's searches run away to ten times the cells

State: fixed

Found by: a run of 270M rows at 25,000 queries a second.

## How it showed

Forty seconds after a start, one gateway of five probed 7,080 cells a search, where the others probed 509 to 818. It saturated itself, and refused calls.

## Cause

The calibrator's state was not saved, so this is inferred, and reproduced only in the model. A few bad samples make a young class look misjudged, and its penalty then grows exponentially.
Only a settled class had a limit on that. In the model, eight such samples took a search from 167 cells to 120,000. With the fix they take it from 244 to at most 643. More cells also make the samples that would end the penalty rarer.

## Fix

Above 10,000 cells, a class with over 500 recent searches may raise its factor to 3 at once, and from there only double it every 10 s. Rare classes, and a kind's first searches, are not limited. Nor is a smaller collection, whose size bounds the harm.

**That limit alone did not cure it.** On the real cluster another gateway reached 38,900 cells in three minutes, with a blind spot of 0.019. [Letting near samples go on between audits](../search/calibrating-a-large-collection.md) had broken an assumption:
each was charged with the whole blind spot, however large and however few its audits. One or two unseen misses then filled the class's budget at any number of cells.
A blind spot that calls for audits, or any in a large collection, is now charged at most a quarter of the misses allowed, and less while audits are few. The metric still shows all of it. `TestOneUnluckyAuditDoesNotMultiplyTheCells` holds this, in the model.

## Those limits broke promise 12

A busy class that really became much harder missed its recall for up to half a minute, and a real blind spot was never made up for. Both limits went by the clock or by a constant, where the doubt was about the amount of evidence.

Each class now has a *shortfall*: a sum of its samples' misses beyond 80% of those allowed, in which no sample counts for more than a sixteenth. As that goes from 0 to 1, the class may use up to 16 times its earlier factor, whatever the clock says.
A kind has the same sum over its audits alone, which sets a floor under the factor while the blind spot is large. Good samples drain both.

| In the model, with a million cells, as the mean of eight seeds | Before | After |
|---|--:|--:|
| Recall from 2 to 5 s after a young class becomes 25 times harder | 0.925 | 0.961 |
| The same for a settled class | 0.924 | 0.956 |
| Recall when misses grow fivefold, and near references see only a fifth of them | 0.922 | 0.958 |

The eight bad samples above now take the next 5,000 searches from 245 cells to 584 on average.

We rejected two designs on paper. Charging the part of a blind spot that is statistically certain fills the budget again, and so has no equilibrium.
Rising for as long as the misses fall would follow any change, but noise looks like a fall, and a mix of curable and incurable misses would run away.

## Cost

Misses that more cells cannot cure now reach about five times the cells within a second or two. A change of over 25 times still takes 10 s for each further doubling.

## Tests

`TestAFewBadSamplesDoNotMultiplyTheCellsOfAYoungBusyClass` and `TestABusyClassOfALargeCollectionStillFollowsALastingChange`, in internal/index/recall, and shortfall_test.go beside them.
