# Bug 496: the last copy of a region can go before its file is mended

State: fixed

Found by: an independent review of the design.

## How it showed

A base file or a delta was lost, and both owners of the region were killed. The rows never came back, although both disks still had them.

## Cause

An image did not say which of its rows were live, so it was useless without the store's files. A restore cut off the rows of the deltas before it knew that it could read them.
Images were deleted by age, or because the disk was nearly full, with no look at the store. A node that borrowed or restored a region never read its files.

## Fix

- A small file beside each image records its live rows at a published frontier. If a file is damaged, the node [loads the region from its own disk](../../internal/role/query/sealed/salvage.go), and the usual mending follows. [The decision](../handoff/salvage-from-images.md) has the options.
- The deltas are read before any image is cut.
- An image that is not in service goes only once its rows have been read from the store, or no view names its region.
- The files of a borrowed or restored region are [read in the background](../../internal/role/query/verify.go). A read of stored vectors now reports damage too.

Bugs 545 and 546 cover exports, backups and reads that hang. These limits remain:

- Owners that keep only refinements cannot mend a file, since the vectors then exist nowhere. They serve what they have, and the damage is reported.
- The record is not synced, and can be a few views old. If a delta since then is the lost file, or a checkpoint has replaced those deltas, the image is not enough.

## Tests

`test_rows_outlive_their_file_and_a_crash_of_both_owners`, `TestARestartOutlivesTheLossOfEveryFile`, `TestAnImageIsKeptWhileItsBaseIsLost` and `test_damage_to_a_stored_file`.

## Cost

None of these was timed.

- A query node writes up to 32 records for a collection at each step. Each has a bit for a row.
- A warm restart reads its share of the deltas once more before it serves. It then reads all its regions' files, for a tenth of the time. So does a node that has borrowed a region.
- A restart frees a nearly full disk only as fast as the store can be read.
