# Bug 64: damage that a gateway or an index node finds first is never mended, and stops reads or seals

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One bit flipped in a region's base file. A restarted gateway could not open the collection's view, and a restarted index node failed
every seal, until somebody put the file back. It broke P69 of [the promises](../../test/promises/promises.md).

## Cause

Only query nodes reported damage, and without naming the file. Gateways and index nodes need every region's centroids, and gave up if one could not be read.

## Fix

An error about a damaged file now [names it](../../internal/storage/segment/file.go), and query nodes, index nodes and gateways all pass those names to the coordinator.
The [planner](../../internal/role/coordinator/planner/damage.go) ignores any that its published view does not name. For the others it compacts the regions that need them, from their owners' rows.
The status shows `file_damaged` for a file that is still not mended after 10 s.

Meanwhile the [atlas](../../internal/storage/cellmap/cache.go) leaves out a region whose centroids cannot be read. Searches visit that region whole, and seals and compactions
route no row to it. A seal still fails if the damaged file is a compaction's output that has not been published, so that the sound input is kept.
The view that a seal publishes meanwhile marks the region as damaged, so that nodes which still have its centroids leave it out too, until it has been rewritten.

As before, a file cannot be mended if no owner holds its rows, or if it has the only copy of a [large collection's](../../docs/operate/disks-and-overload.md#vectors-of-large-collections) vectors. That is reported.

## Tests

`TestARegionWithADamagedFileIsAStrayUntilItCanBeRead`, `TestJobsDoWithoutOtherRegionsDamagedFilesAndNameThem`, `TestReportedFilesAreReplaced`,
`TestASealDoesWithoutAPublishedBaseButNotANewOne`, `TestASealMarksADamagedRegionUntilItIsRewritten`,
`test_rows_sealed_while_a_region_is_damaged_are_found` and `test_damaged_file_is_mended_whoever_finds_it`.

## Cost

The protocol's version rises, since five messages now list files. Until it is mended, a damaged region is scanned by every search. A view that marks one
is stored as version 4, which older programs refuse. A damaged delta has every older region rewritten, for as long as reports of it come at least once a minute. Neither was measured.

## Review

See [the review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).
