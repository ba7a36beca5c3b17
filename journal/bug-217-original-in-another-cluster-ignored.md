# Bug 217: a restore of a copy ignored the takedowns of its original in another cluster

State: fixed

Found by: an independent tester of operations.

## How it showed

A collection in cluster A was restored in cluster B, and that copy was backed up to the same place. A row was then taken down in A. A restore of the copy's backup in B **had the row**, with no warning and no need of consent.

## Cause

A restore passed over another cluster's backups that were older than the one being restored. It assumed that the rows had left that cluster for good, which nothing shows.
So the original was not among the related collections. The deletes that its backups had copied were not replayed, and its later ones were not reported as a gap.

## Fix

A [restore](../internal/backup/plan.go) now reads every backup of a collection with the same root, whatever its cluster and time. It replays their deletes, and refuses without consent for the time since the newest.
Older backups of a collection that merely has the same name are still passed over.

## Tests

`test_restore_of_a_copy_knows_of_its_original_in_the_other_cluster`, which fails at b67bba4.

`TestAnotherClusterLearnsOfDeletesFromTheBackupsOfACopy` required the old behaviour, against the documented promise. It now requires the refusal, and then makes its old check with the first cluster's backups removed.

## Cost

A restore cannot tell a cluster that is gone from one that still takes deletes. After a move to another cluster, every restore needs `--accept-missing-takedowns`, until the old cluster's backups are moved out of the place.
