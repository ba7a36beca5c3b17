# Bug 2: views were written to a store that was empty for a while

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The store was unmounted under a running cluster for 20 s. After the remount and a restart every read failed, while `tidewater status` exited with 0.

## Cause

The coordinator published views into the empty folder, since its ledger remembered their predecessors. The logs were trimmed up to those views.

## Fix

Every node uses its store through [`blob.Bound`](../../internal/storage/blob/bound.go). That reads `cluster-id` before each put and delete, and again before it reports
a put as saved, an object as missing or a listing as complete. A store that fails the check is treated as being down, and the node's status shows `wrong_store`.
A ledger also looks for a record's predecessor in the store at every publication, which catches a store that has the right ID and is old.

## Tests

`TestBoundStoreBelievesNothingOfAnEmptyOrForeignOne`, `TestBoundStoreDoesNotAcknowledgeAPutThatMissedIt`, `TestLedgerNoticesThatItsStoreWasRolledBack`,
`TestAClusterSurvivesAStoreThatIsNotMounted` and `test_writes_survive_a_store_that_is_empty_for_a_while`.

## Cost

A put takes three round trips instead of one. A delete, a listing and a read that finds nothing take two. A poll of an unchanged ledger takes three instead of two,
and a publication five. A read that finds its file costs nothing more. The checks are not counted in `tidewater_blob_requests_total`. Throughput was not measured.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
