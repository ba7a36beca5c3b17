# Bug 1740: A user reads a collection's rows and bans by forwarding its takedowns

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md).

## How it showed

A user had `CreateCollection` on a database, and every privilege on one collection. She was refused a query of another. She set that one's `tidewater.forward_takedowns_to` to her own,
and wrote a key and its version there. Her row then had all the original's fields, and `bans/list` gave its bans with their reasons. A description also named the successor to any reader.

## Cause

The call was judged as an alteration, and by `Delete` on the successor. Nothing asked about what flows the other way.

## Fix

The gateway has [the layer judge both collections](../../internal/api/ops/heirs.go), once it has found them in the newest catalog. The user needs `Query` and `Delete` on the old one, and must pass the test of [bug 1741](bug-1741-a-name-carries-bans-past-a-grant.md).
A description leaves out a successor that its reader may not know of.

Once the property is set, whoever may write and read the successor can still read the original's rows. A copy is meant to do that, so the guide says so.

## Tests

`test_forwarding_shows_a_user_nothing_of_another_collection`.

## Cost

None for a token. A user who changes the model needs those privileges, as the copying does anyway.
