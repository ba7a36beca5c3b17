# Bug 1781: A promotion just after a switch or a restore revives an old takedown, or loses old rows

State: fixed

Found by: [an independent review](../reviews/review-of-the-standby.md), by reading, and then on clusters.

## How it showed

A key was taken down under an alias, and that was sealed and copied. Seconds later the alias was switched to a rebuild, in which the key had just been deleted. A promotion showed the row under the alias, although both collections' reported times were later than the takedown.

A promotion just after a restore gave an open collection with none of its rows.

## Cause

A change of the catalog is in the store at once, and the writes that it relies on only after their seal. The copier took the catalog without them.

It also listed the catalog after it had read the views. A definition could then have forgotten a dropped partition whose rows were still in the view.

## Fix

A move of a name and the opening of a restore note `Naming.Settled`, a time in the collection's logs. The coordinator seals up to it, even if the collection is idle, and the [copier](../../internal/storage/standby/copier.go) publishes no checkpoint until the view has got there. It reads the views again if a definition has changed meanwhile.

Making the move wait for the seal was another option, but names could then not move while seals are late. Repeating the check at the promotion would need the old holder, which may have been dropped.

## Tests

`test_a_promotion_just_after_a_switch_revives_no_earlier_takedown`, `test_a_promotion_just_after_a_restore_revives_no_earlier_takedown` and `TestADefinitionIsNeverNewerThanItsView`.

## Cost

At most one more seal for each move or restore, and two small reads before a move. While that seal is late, the whole standby stays at its last checkpoint, and so it does while definitions change in every one of a round's eight readings.

A move that cannot read its new holder's time within 2 s notes nothing, unless the name has had other holders ([bug 1820](bug-1820-a-move-that-cannot-read-the-time-misleads-a-standby.md)).
