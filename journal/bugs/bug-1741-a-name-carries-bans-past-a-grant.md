# Bug 1741: A user reads and lifts another collection's bans by moving its alias

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md).

## How it showed

A user had `CreateAlias` on a database, and every privilege on one collection. She switched another's alias to hers, read that one's bans, lifted one, and switched back.
The ban was lifted in a collection in which she had no privilege.

## Cause

A name takes its bans and lifts to its next holder. A switch, a new alias and a rename were judged only by their own privileges.

## Fix

[Such a call](../../internal/api/ops/heirs.go) is refused if its user has `Delete` on just one of the two collections, or `Unban` on just the first. So no chain of moves gains anything, and a user who only manages aliases needs nothing more.
Demanding `Delete` and `Unban` on both was the other option. That would have made every deployment's user one that can lift bans.

A holder that has been dropped is not checked, since its grants went with it.

## Tests

`test_moving_a_name_gives_a_user_no_power_over_bans`.

## Cost

None for a token, or for a user whose grants are on the whole database.
