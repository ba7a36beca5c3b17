# Bug 143: rows are lost if the store is rolled back only while their seal is uploaded

State: fixed

Found by: the independent [review of the store](../reviews/review-of-the-store.md).

## How it showed

A snapshot of the store took its place while a seal's files were written, and the current store was back before their view was published.
The view named files that only the snapshot had, and the logs were trimmed up to it. After a restart the collection could not be read.

## Cause

This is what remains of [bug 116](bug-116-store-rolled-back.md). The snapshot has the cluster's ID, so the uploads pass their check. The publication looked for the previous view in the store, but not for the new files.

## Fix

Just before it [publishes](../../internal/role/coordinator/planner/store.go) a view, the coordinator looks in the store for each file that the view is the first to name. If one is missing it
gives up its work in progress, as after any rollback, and seals those rows again from the logs. Those are trimmed only for a published view.

A store that is replaced between that check and the put of the view, a few requests later, is [bug 150](bug-150-store-put-back-just-before-a-view.md). Each round of garbage collection also looks in its
listing for the files of a published view, and has any that is missing made again from the query nodes.
It confirms them side by side for up to 10 s, in random order, so that files which cannot be mended do not hide others.

## Tests

`TestAViewIsNotPublishedWithoutItsNewFiles`, `TestCollectionReportsTheFilesThatAPublishedViewLacks`, `test_store_that_is_rolled_back_only_while_a_seal_is_uploaded` and
`test_file_that_a_published_view_lacks_is_made_again`.

## Cost

Each publication makes one more small read for each new file, side by side. The time was not measured.

## Review

See the [independent review](../reviews/review-of-the-gaps-in-restores.md).
