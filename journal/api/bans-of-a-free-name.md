# The bans of a free name

A collection keeps the ledger of the name that it was created with. A free name read that ledger too, so a collection
that was renamed long ago still banned and lifted keys for the name's later holders (bug 414).

| Option | Outcome |
|---|---|
| A ledger for each collection ID | The cleanest. Not built, for lack of time: stream nodes open the ledger by name, so live ledgers need a fenced migration |
| Read only a name's links, if it has any | Rejected: 9c5d3a5 stores a free name's imports beside the links, and those bans would vanish |
| Mark the links as complete, and give imports a ledger of their own | Chosen |

The mark is an ordinary link, to the import ledger. So no format changes, and a name without the mark means what it did.
A collection that gives up a name replaces the earlier links, since it inherited all that they led to.

A new collection takes a ledger with a suffix only if the plain one is in use or has foreign records. The ledger's name
is also the collection's label in metrics, which should not change without need.

Left to do: a link has no end in time, so a free name follows its last holder's later bans. A ban's note names the collection
that it was made in, which may serve to cut those off, here and in a restore. A mixed cluster has not been tested.
