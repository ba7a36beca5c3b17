# Bug 2064: Under a steady flow of bans, every backup failed at its end

State: fixed

Found by: an independent review of the design (D3).

## How it showed

With 16 shards, and bans in every seal, backups and `bans list` failed with "the files in bans/c/ keep changing".

## Cause

A reader wanted two listings in a row between which no file had gone. Each shard merges its own files every third seal, so there was no such moment.

## Fix

The proof is the same, but [for each hash](../../internal/storage/ban/scan.go): a hash is settled once no file that covers it has gone between two listings. Only the others are tried again, for as long as they become fewer.
That alone passed the case, in 149 s for four commands. A merge deleted its inputs one at a time, and a load read four files at once however small, so nearly every round met a merge. Both now go side by side.

Two cures were rejected without a trial:

- **Leave a merge's inputs for a minute.** At two seals a second that is 4,000 more objects in every listing, and 2,000 more files in every load. Nodes of the last release would not do it either.
- **Trust one listing.** Names begin with the count of records, so an output sorts after its inputs, and a listing that goes strictly in order cannot miss both. But a folder's listing does not, and no store promises it.

## Tests

`TestALoadEndsThoughSomeShardIsAlwaysMerging`. `TestReadersMissNothingWhileOthersMerge` still holds.

## Cost

A read under steady bans takes several listings. It would still fail if two listings always took longer than the time between one shard's merges: at the planned rates, with several thousand objects in one ledger.
