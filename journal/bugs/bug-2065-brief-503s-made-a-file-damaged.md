# Bug 2065: A moment of 503s on one file made it "damaged"

State: fixed

Found by: an independent test of long jobs on a store like S3 (J4).

## How it showed

The store refused a bulk import's own files for 1.5 s, and served everything else. They were called damaged, and the import began again.

## Cause

An object was blamed once two reads had failed while the store gave its ID, which takes 0.2 s. S3 refuses by prefix, and 503 says that the fault will pass.

## Fix

An object that is refused with 503 is read again for 4 s, as long as one that hangs is given, or for half of the caller's time if that is less. Any other failure is blamed as soon as before.
The verdict is still a guess, so it never lets a reader do without the data: see [failed reads](../handoff/failed-reads.md).

## Tests

`TestAnObjectThatIsBrieflyRefusedIsNotBlamed`.

## Cost

A file that is refused with 503 for good is mended 4 s later.
