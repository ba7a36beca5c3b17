# Bug 213: an iterator fails after its gateway has been paused or cut off for a few seconds

State: open

Found by: an independent tester who checked recorded histories against the promises.

## How it showed

A pymilvus iterator read its first page through a gateway, which was then paused for 6 s while inserts went on through another. The next page failed with "the iterator's snapshot is no longer available".
No node had restarted and no listed limit had been reached, so this breaks P34 and P57 of [the promises](../../docs/promises.md). It was first seen after 6 s of dropped packets. No page was wrong.

The check in `test/promises` excuses every such error, so it does not report this bug.

## Cause

This is from reading the code. Every page must leave out the rows that have been deleted since the snapshot, so a gateway [copies each later delete](../../internal/cluster/serving/pins.go) from its mirrors of the logs
into the pinned snapshot. The logs are trimmed after each seal, without waiting for a gateway that has stopped following them. That gateway's mirrors then skip the trimmed writes.
It cannot tell whether they held deletes, so it gives up the snapshot.

## Fix

There is none yet, and none has been tried. Keeping the snapshot without those deletes would show rows that have been taken down. Holding back the logs for a silent gateway would break the
promise that an iterator never holds up their trimming.

Another gateway usually still has the snapshot, with every delete. A fix could forward the page to it, or fetch the missing deletes from it. Either needs a new message between gateways, and a mistake
in it could show a deleted row, which is worse than this error. Neither helps a cluster with one gateway.

A client can start a new iterator after the last key that it received, as the error says. The remaining rows then come from a later snapshot.

## Tests

`test_iterator_after_a_pause_of_its_gateway` is expected to fail.

## Cost

None.
