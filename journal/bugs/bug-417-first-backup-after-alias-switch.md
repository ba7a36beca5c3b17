# Bug 417: The first backup after an alias switch copies no deletes

State: open

Found by: an independent test of the operator's tools (O17).

## How it showed, and its likely cause

- Kind: other promise. docs/operate/backup-and-restore.md, top ("Each backup copies the deletes since the one before") and Gaps ("rows deleted there *after* its newest backup"); P128.
- What happens: `backup listings`, delete 1, switch, delete 2, `backup listings`. In another cluster the first backup restores rows 1 and 2 with the consent that a lost cluster always needs. The gaps are printed. `retire` does not end the need for consent.
- Cause: `admin.Snapshot.RelatedTo` is one-way, so in `beginBackup` (internal/api/backup/backup.go) the successor finds no `previous` and `copyAfter` is `hlc.Max`; nor does it list its predecessor.
- Fix: a backup should also count as earlier those whose subject it is related *to*, and copy both collections' deletes for them.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O17_backup_after_a_switch_copies_the_deletes_since_the_one_before`, expected to fail.
