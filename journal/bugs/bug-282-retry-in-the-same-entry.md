# Bug 282: a retry that shared a log entry with its first attempt was applied too

State: fixed

Found by: a test of compare-and-set, in which four clients each added ten to a counter and it fell short.

## How it showed

Three conditional writes of one key, with one snapshot, all applied when the leader put them in one entry. That feature was new, but the guard against
retries had the same fault. An SDK's insert with auto IDs and its retry were both stored if they reached the leader within one round, as they can after a pause.

## Cause

The leader indexes its uncommitted writes on demand, and notes the entry's time as the point that it has read up to. It advanced that time before it
had added the write. A look-up in between, for the write's own fingerprint, marked the write as read, so no later write in that entry could see it.

## Fix

The entry's time and its list of writes now change in one statement.

## Tests

`TestARetryThatSharesAnEntryWithItsFirstAttemptIsStopped` in `shard` stored both writes before the fix.

## Cost

None.
