# Bug 241: a pymilvus delete that was resent across the upgrade from 624ed7e erased a later listing

Superseded: the [upgrade](../../docs/operate/upgrades.md) from that build now stops every writer, so this fix and its tests were deleted.

State: fixed

Found by: an independent tester of the operators' commands.

## How it showed

A delete applied under 624ed7e, and its reply was held. The key was listed again, and the cluster was upgraded. pymilvus then resent the delete by itself, seconds after
the first attempt and within its timeout. The resend succeeded, and the new row was gone.

## Cause

624ed7e gave its calls other fingerprints, or none. The shard allowed for that with a [gap in the record of calls](bug-154-retry-across-a-gap.md), but the gap ended at that build's last snapshot of the log.
The writes after it were replayed like any others, so the table of calls seemed complete, and a retry that matched nothing in it passed for a new call.
The same went for a resent upsert, insert with auto IDs or delete by filter.

## Fix

The gap now lasts until the earlier build's last entry. Its entries look like this build's, so a leader gives its own a new version until one of those has committed.
Each replica [notes](../../internal/role/stream/shard/state.go) the time of the entry before that one, and keeps it in its snapshots. The guard treats it like any other gap in the calls:
a call that may be that old and could undo something is challenged, and a retry is stopped. A first takedown still passes.

We did not send each call's former fingerprint, as [bug 210](bug-210-retry-id-across-an-upgrade.md) does with IDs, because 624ed7e logged none for an insert or upsert.

The limits of bug 154 remain. Also, a later collection of the same name does not inherit this part of the gap. That matters only if a call is resent across both the upgrade and a drop.

## Tests

`TestAPromptRetryOfACallThatAnEarlierBuildLeftInTheLog` and `TestALogThatThisBuildBeganHasNoFormerWrites`.
The tester's scenario needs the old binary, so it was run by hand, with and without a flush before the upgrade.

## Cost

- Log entries have a version 4, and log snapshots a version 3. No earlier build can read a log that this one has led.
- The hour of challenges after an upgrade now begins at the earlier build's last entry, and so also applies to a collection whose log had never been trimmed.
  After an upgrade from aa893e9 it applies only to such a collection, since that build's snapshots show that it had the present fingerprints.

## Review

An independent tester found that the first form of the fix, whose gap ended at a shard's last write, missed an insert with auto IDs. Its retry goes to another shard, which may have been idle, and it brought back a listing that had been taken down.
Ticks now count too: `TestARetryWithAutoIDsOnAShardThatTheEarlierBuildLeftIdle`.
