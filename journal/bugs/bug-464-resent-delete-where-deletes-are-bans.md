# Bug 464: a resent delete erased a later listing where deletes are bans

State: fixed

Found by: an independent test of the clients.

## How it showed

A delete applied and its reply was lost. The ban was lifted and the key listed again, or it was listed again and the property then set. The SDK's retry erased the row.

## Cause

Such deletes skipped the guard, on the argument that no write can follow a ban. A lift breaks that, and each of pymilvus's attempts made a new ban.

## Fix

They take the plain delete's guard and fingerprint. Deleting first and banning afterwards was rejected, since a write could land between the two.

Java's delete by `ids` stays unguarded. The SDK never resends it and cannot answer a challenge, so a guard would refuse an ordinary takedown. Java's filter `id in [...]` has the same bytes and is resent, so it is still exposed unless it has parentheses or a retry ID.

## Tests

`test_C15_resent_delete_after_its_ban_is_lifted` and `test_M13_resent_delete_where_deletes_are_bans`.

## Cost

A second takedown of a key that was listed again is challenged, as a plain one is.
