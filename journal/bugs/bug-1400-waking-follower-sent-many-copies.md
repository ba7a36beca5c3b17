# Bug 1400: a follower that woke from a stall was sent its backlog many times

State: fixed

Found by: the simulator, with capped links, while [early elections](../log/early-elections.md#full-links) were being measured. No answer was wrong.

## How it showed

A new leader sent 1.5 MB to a follower that lacked 80 KB. That filled its link, and strong reads waited 330 ms.

## Cause

A follower that wakes answers all its heartbeats together, and Raft repeats its probe for each answer. The log drops repeats of a large probe, but looked at the follower's state only after the whole batch of answers.
If the batch also acknowledged the first probe, Raft was no longer probing, and every copy was sent.

## Fix

An append that [repeats the last one](../../internal/storage/raftlog/catchup.go) of the same `Ready` is dropped, whatever the state.

## Tests

`TestStallsOnCappedLinks`.

## Cost

One comparison for each append.
