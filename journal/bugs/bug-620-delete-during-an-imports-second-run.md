# Bug 620: An import's second run undoes a delete that is made while it runs

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

A row of the failed first run was deleted during the second run, before its batch was read. It came back, and the import exited with 0.
9c5d3a5 does the same.

## Cause

A batch was guarded only against the deletes made after it was first sent. The fix of bug 686 left two holes.
In a collection with a TTL every row was written, since the record did not tell a purge from a takedown. And a delete that came within 200 ms of a batch counted as concurrent with it.

## Fix

A purge marks its deletes. The mark passes through the log and the feeds into the record of takedowns, and an import ignores only the marked ones. A delete whose mark is lost, as in a forced recovery, counts as a takedown.

A batch is refused if any of its keys has been deleted since the command last looked. The command looks again, and sends the other rows in halves, so that steady deletes cannot stop it.
A batch that was held up for over 200 ms still stops the import.
The first version dated that look by the gateway's estimate of the log's time. Under load, one run in eight still undid 1 of 5,500 deletes, the first after the look. The guard now has the snapshot's own timestamp.

## Tests

`test_second_run_of_an_import_undoes_no_delete_made_while_it_runs` and `test_import_undoes_no_delete_that_races_a_batch`. The case of bug 626 shows that expired rows are written.

## Cost

A file of the record with any marked delete has version 3, and a byte more for each entry. The marks need cluster version 34.
