# Bug 694: a folder store's drafts outlived the shortest limit on erasure

State: fixed

Found by: an independent tester, by reading (K49).

## How it showed, and its cause

A writer that is killed leaves its draft, which may have rows. Drafts were removed after 10 minutes, and the limit on erasure may be 5.

## Fix

They are removed 2 minutes after they were last written.

## Tests

`TestAKilledWritersDraftGoesWithinTheLimitOnErasure`. It was not shown on a cluster.

## Cost

A put that stalls for 2 minutes may fail, and is then repeated.
