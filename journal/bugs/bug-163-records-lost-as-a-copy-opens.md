# Bug 163: a restored copy never serves reads if its takedown records are lost as it opens

State: fixed

Found by: the developers, while fixing other bugs.

## How it showed

A copy opened and took writes. The command and every gateway died before the last replay of deletes, and files under `takedowns/` were lost. The copy then refused every read, backup and export for ever,
and `tidewater status` showed nothing wrong. The only way out was to drop it, with the writes that it had acknowledged.

## Cause

The fix of [bug 140](bug-140-stalled-opening.md) holds back reads until a replay has finished, and a replay cannot finish over a gap. Before the opening an operator can accept a gap, but afterwards nobody could. The reason was only in a gateway's log.

## Fix

The copy cannot safely resume by itself, since the lost deletes are unknown. So a gateway whose replay fails [reports](../../internal/cluster/serving/catchup.go) the problem `restore_stuck`, with the cause and the command to run, and `status` prints that and fails.
If the files or the stalled collection come back, the restore finishes by itself, as before.

Otherwise the operator repeats the restore command, which [resumes](../../internal/api/admin/catchup.go) the opening. It prints each gap and refuses, as any restore does. With `--accept-missing-takedowns` it applies every delete that
it can read, and lets reads in. The copy keeps its writes. If the copy's own record of writes has a gap too, a known delete might remove a client's newer row, so the command lists those keys instead of deleting them.

A resumed restore does not read backups, so it also reports an interval that a later backup has copied.

## Tests

`test_copy_whose_records_are_lost_as_it_opens_says_so_and_can_be_resumed`.

## Cost

None. The operators' API has one more call.

## Review

An independent review found that the command asked for consent before it had named everything that could come back. If both records had gaps, the refusal printed only the interval of the lost deletes.
The keys whose deletes were known, but could not be applied, were listed only after `--accept-missing-takedowns` had let reads in. The refusal now lists them too, and the test's case `deletes and writes` checks that.
The test also slept for 10 s so that the logs would be trimmed. It now waits until every replica's backlog is empty.
