# Bug 156: a bucket at its quota may have no room to seal the deletes that would empty it

State: tried and failed

Found by: the independent [review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).

## How it showed

This is what remains of [bug 112](bug-112-full-store.md), and [an independent review](../reviews/review-of-damage-and-full-disks.md) found it. A bucket of 3 MB with 60,000 rows of 8 dimensions did not drain after every row was deleted.

## Cause

- Sealing a delete takes about 43 bytes: 17 in the record of takedowns, 16 in that of last writes, and 5 each in the seal file and the delta. The first 33 stay.
  For that test this is 2.6 of the 3 MB, before any row is freed. A folder store keeps room for them, but no node can measure a bucket's quota.
- Inserts are taken after the bucket is full, and the logs are sealed in order. They are skipped only if the whole backlog, less its deleted rows, fits one seal.
  The deleted keys count toward that size, so after many deletes any room that appears goes to rows that are already deleted.
- Each failed seal also stored its takedowns again. That was [bug 167](bug-167-failed-seals-repeat-their-takedowns.md), and is fixed.

## Fix

There is none yet. Raise the quota for a while, or drop the collection.

A placeholder object, removed when deletes need its room, was tried only by imitating it: the test's bucket withheld 1.0, 2.0, 2.6 or 2.9 MB of its quota until the delete was acknowledged.
The deletes were not sealed in any of the four runs. The room went to deltas and written keys of the deleted rows. No placeholder was built.

So a placeholder is not enough. It must also be sized for the unsealed rows, and inserts must be refused while it is not whole, as they are for a folder's reserve. That needs
a sure way to tell a quota from an outage, during which inserts must go on. The tests of this bug and of bug 112 also insert past the quota, and would have to change.

A second attempt made two changes. Deleted keys no longer counted toward the size of a seal, and a seal with deletes stored no run of written keys. Each case below was run once.

- The test still failed. The whole backlog was now tried as one seal, but the bucket already held 1.2 MB of sealed rows and 0.9 MB of written keys, and the deletes needed 2.6 MB more.
  Their takedowns fitted, and their run of last writes did not. The rows can go only after that seal.
- It passed when the bucket also withheld 2.8 MB until the delete, as a placeholder would. But that left room for no row to be sealed beforehand, and no node knows in advance how many rows will come.

Neither change was kept. They do not help without a placeholder, the first lifts the bound on a seal's memory, and the second leaves a gap in the record of last writes.

A third attempt looked for room among what the bucket already held. On top of those two changes, a seal with deletes first removed every run of written keys. The test failed in both runs.
It failed in two more when that seal also stored no run of last writes, which is not safe. The seal then got further, but its delta or its view did not fit. None of this was kept.
So giving up these records is not enough, and a fix probably has to refuse inserts earlier, from a quota that the operator states.

## Tests

`test_deletes_free_a_bucket_of_narrow_rows` is expected to fail.

For a while this bug was also blamed for the occasional failures of `test_deletes_free_a_bucket_that_has_reached_its_quota`. Those had [another cause](bug-112-full-store.md), which is fixed.

## Cost

None.
