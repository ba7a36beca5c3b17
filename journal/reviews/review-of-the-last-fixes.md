# An independent review of the fixes for bugs 161, 162, 164, 169 and 177 to 181

## What it found

- The fix of bug 178 could destroy the only copies of acknowledged writes. That was [bug 182](../bugs/bug-182-unreadable-logs-were-replaced.md).
- The argument that bug 162 cannot be fixed [holds for answers, but not for errors](../bugs/bug-162-node-iterator-under-inserts.md#review).
- Bug 181 is impossible to fix only in that no failure of a page can be made to throw. Supporting search iterators would remove the case that showed it, and has not been tried.

## What held on real processes

- Bug 178: all three replicas were denied access to their files for 7 s. Each kept its files, and no write was lost once they could be read.
- Bug 177: force-recover worked with every write to the store delayed by 1 s. A restore of an earlier backup was refused. No consent was needed for a backup of the copy that had been made with consent,
  for another collection, or for two later rounds of backup, drop and restore under the same name.

## What was only read

- Bug 177 with a full store: the new object is empty, and is not subject to the check for room. The command already had to write to the store.
- Bugs 179 and 180: the last source always causes a merge, which carries the latest time of loss. Each intermediate result is checked as it is read, and a stored part is a whole number of blocks.
- Bug 164: the sweep deletes only what it has listed and the catalog shows to be dropped, so a failed listing cannot add to that.
- Bug 161: every page that the SDK's source can send for a supported filter has the form that the gateway looks for.
- Bug 169: a write is still refused as unavailable if a new collection has the name.
- Bug 152: the counts of open and overdue requests balance in whichever order the timer and the answer come.
- The scenario `tight-bounds` changes no other. Its extra random draw is made only there, and each scenario's seed comes from its own name.

## A later review of the reviewers' own fixes

Another independent review read the fixes that reviewers had made for bugs 55, 150, 152, 153, 158, 168, 175 and 182, and those of bugs 169, 179 and 180. It ran no new faults against them.
It found one mistake. A seal reserved room for its deletes in the record of writes, instead of the record of deletes, which wasted memory in a collection with relatives.
That is corrected (`TestASealReservesRoomForItsDeletesOnlyInTheRecordOfDeletes`).
