# Bug 123: counts, queries and deletes by filter timed out after minutes without the meta nodes

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the [promise check](../testing/promise-checks.md), `long-no-meta` 615708 at 624ed7e, on two cores, every meta node was down for 320 s. The median
count took 0.01 s at first, 0.18 s after two minutes, and over 8 s after 220 s. In all, 534 calls timed out or waited, nearly all of them
counts, queries and deletes by filter. The whole run wrote only 56,000 rows and deleted 41,000 keys. P58 says that queries and writes go on.

It still showed at 62e392d, after bugs 53 and 54 were fixed. In `long-no-meta` 977761, also on two cores, the median count took 0.04 s after
two minutes and over 8 s after 200 s, and 1,340 calls failed or waited. No answer was wrong. A long outage of the object store
also stops sealing, and has the same effect: in `long-outage` 570048 at 02caadb, 1,777 calls failed or waited, from 195 s into the outage.

## Cause

Nothing is sealed without a coordinator or a store. A count, a scan or an exact search visited every unsealed row, including those that had been overwritten or
deleted, and looked each one up in the history of its key. So the cost of a call grew with the length of the outage, until a steady rate of calls saturated the gateway.

In a profile of `long-no-meta` 977761 at be6a994, five minutes in, 78% of a gateway's processor time went to that scan, mostly on cache misses.
Approximate searches slowed only because they shared the processors with it.

## Fix

A mirror keeps a [bitmap](../../internal/storage/growing/live.go) of the rows that are the newest version of their key. A scan visits only those, with no lookup, and a count with no filter just counts bits.
A read at an older snapshot puts back the rows that have been replaced since. A query with a limit passes over a row by its key, before it tests the filter.

Two smaller costs grew in the same way. The gateway walked every change to name a count's mask, and a query node listed a sealed row once for each time that it was overwritten. Neither does now.

A filter is still tested on every live unsealed row, and an approximate search still passes over the codes of overwritten rows in its cells. Only the limit on unsealed writes bounds those.

## Tests

`test_counts_go_on_after_many_upserts_without_the_meta_nodes` and `TestAScanVisitsNoOverwrittenRow`. `TestEveryIntervalMatchesAMap` checks the bitmap against a model.

The original case is `taskset -c 0,1 make promises PROFILE=long-no-meta SEED=977761`. It was run once before the fix and once after. The median count took 0.014 s at first in both.
Five minutes in, it took over 8 s before the fix, and 0.011 s after it. No promise was broken after it.

## Cost

One bit for each unsealed key, and one more lookup when a mirror first indexes it. A query node keeps up to two bits a row for each large mask. Speed was not measured otherwise.

## Review

An [independent review](../reviews/review-of-outages.md) raced reads at old snapshots against appends and trims, and found no wrong answer.
