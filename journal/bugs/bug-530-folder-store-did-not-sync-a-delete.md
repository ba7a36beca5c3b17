# Bug 530: the folder store did not sync a delete

State: fixed

Found by: an independent review of the design.

## How it showed

It was found by reading. A power cut soon after an erasure could bring the erased file back.

## Cause

`Delete` removed the file and synced no folder.

## Fix

It syncs the nearest folder that still exists, since it also removes the empty ones.

## Tests

`TestDirDoesNotAcknowledgeADeleteThatIsNotSynced`. No real power cut was tried.

## Cost

One sync of a folder for each deleted object. It was not measured.
