# An independent review of the fixes of bugs 310 to 331, and of the audit log

## Bugs 310 to 328

Their fixes were read, but for that of 324. None was found to be wrong. These suspicions came to nothing:

- A JSON integer too large for a double would crash the sort key of bug 319. It never gets there, since it is read as an infinity.
- A row's time of writing would change a retry's hash (312). It is stamped after the hash is taken.

## Bugs 329 to 331

Three suspicions from reading were each confirmed on a real cluster: [bug 333](../bugs/bug-333-row-renewed-at-last-moment.md), and the two halves of [bug 334](../bugs/bug-334-write-taken-for-a-copy.md).
A truncate just after a switch goes the way of a delete by filter, so the fix of 331 covers it.

## The audit log

We read its files, merges, expiry, look-ups and dates of erasure, and gave the promise check a profile for it.

- [Bug 336](../bugs/bug-336-audit-of-an-alias-missed-a-takedown.md) and [bug 337](../bugs/bug-337-erasure-recorded-early.md) came from reading.
- The profile's first run found records of bans that nobody had made. Each successor had recorded the bans that it inherited, with the operator's name and no reason. They now have a reason that says so.
  The new rule was changed to allow such a record, for a key that was banned.
- Its second run found [bug 338](../bugs/bug-338-repeated-takedown-has-no-record.md), which is open.
- We suspected that `load_collection` would now need the object store. It does not, since only calls that need an admin token are recorded.

Not tried: tokens and their reloading, rejections, expiry on a real cluster, and a store that is full.

## Also read, with nothing found

The Follower's mailbox, the pool of tasks, the growing side's shared index, an iterator's pages in order of key, and views that pass through index nodes.

## Changed tests

Every line that was removed from a test between 9c5d3a5 and 126df5b was read, apart from the console's and the search benchmark's. Nearly all follow a new signature, or replace a refusal with the feature.
One limit is looser: `TestRecallIsMetAtOnceAndThenWithLittleToSpare` now allows more overshoot, in proportion to the smaller budget of bug 332. Its limit on misses is unchanged.

The promise check's own test, `run corrupt`, had two faults that made it report a miss. It expected the wrong one of two rules for an append, and it removed appends that had never been acknowledged.
