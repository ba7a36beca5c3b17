# Bug 686: A running or resumed import revives rows that were deleted since it began

State: fixed

Found by: independent tests of imports, as parts of bugs 498, 620 and 627.

## How it showed

A key was deleted while an import ran, or before it was resumed, and a later batch wrote it. After its name had moved, the only way on was a new import, which revived every deleted row.

## Cause

A batch was guarded only against the deletes made after it was first sent.

## Fix

An import notes the logs' time as it begins. Before each batch it reads the deletes since its last look, and leaves those keys out, naming each. The batch's own guard covers the rest, but for its 200 ms.
The `--skip` that it prints carries that time, so nothing is guessed or stored (bugs 621 and 630). If the file or the name's holder has changed, it prints one that starts at the first row.
The deletes of an earlier holder count until it gave up the name.

A condition in the shard would have closed the 200 ms too. But a shard skips every key once its log has been trimmed past the condition's time, which takes seconds in a bulk load.
Collections with a TTL are left out (bug 620).

## Tests

The cases of bug 686 in `test_imports.py` and `test_reruns_and_restores_finds.py`, and `TestEveryFormOfAResumePointIsRead`.

## Cost

Each batch takes one more strong read. A resumed import needs the store if anything has been sealed since its start.
Rows that were cleared on purpose in between are left out too, and the exit status is 0, as it is for banned rows. A new import writes them.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
