# Bug 346: a retry of an earlier delete removed a row that a bulk import had added

State: fixed

Found by: an independent review. The design page gave it as a limit, but it breaks the rule that a repeat overwrites nothing newer. No release had it.

## Cause

A shard lets a repeat through if its keys are as the first attempt left them. Imported keys are in no log, so they seemed unchanged.

## Fix

The gateway sends the job's base with each write, and the shard counts every key as inserted then. A new call passes as it does for any rewritten key.
The price is that a repeat from before the job is stopped even if the files lack its keys.
Adding the keys to the record of last writes would be exact, but needs another shuffle, by shard. It was not built.

## Tests

`TestARetryOfAnEarlierDeleteSparesAnImportedRow`, in test/model.
