# Bug 292: axes learnt from copies of one vector lose other rows' neighbours

State: fixed

Found by: rereading the [principal axes](../search/principal-axes.md) just after they were written. It was never released.

## How it showed

A trainer was given only copies of one residual, and its axes were then used for ordinary rows. Searches of their cells had a recall of 0.69 to 0.94. It was not shown on a cluster.

## Cause

A code's error is measured on the sample. One axis describes copies perfectly, so that error was almost zero, and no multiple of it was a bound for any other row.
For the same reason the trainer would have found no better axes.

## Fix

The error has a floor. A cell's bounds also widen as the axes capture less of its worst row, until every row is reranked.

## Tests

Its test was deleted with the trainer of axes.

## Cost

Four bytes a cell. Recall and reranks on two synthetic and two real sets hardly changed.
