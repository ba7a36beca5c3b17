# Bug 539: One failed write to the store ended a backup

State: fixed

Found by: the fault scenario `every-workload`, with the seed 16357526611384740274.

## How it showed, and its cause

The scenario failed because no restore had completed. Its first backup had ended with "injected failure at blob/write", in a gateway's outage of 3.5 s.
The gateway gave up at the first failure to store its hold on the collection's files. The next backup met a killed leader, and its restore the closing kill of every node.

## Fix

The gateway tries to store the hold for 5 s. The scenario is unchanged, so it can still fail if its faults happen to end every restore.

## Tests

`test_export_outlasts_a_brief_outage_of_the_store`.

## Cost

With a store that takes no writes, a backup fails 5 s later.
