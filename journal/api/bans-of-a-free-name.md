# The bans of a free name

A collection keeps the ledger of the name that it was created with. A free name read that ledger too, so a collection
that was renamed long ago still banned and lifted keys for the name's later holders (bug 414).

| Option | Outcome |
|---|---|
| A ledger for each collection ID | The cleanest. Not built, for lack of time: stream nodes open the ledger by name, so live ledgers need a fenced migration |
| Read only a name's links, if it has any | Rejected: 9c5d3a5 stores a free name's imports beside the links, and those bans would vanish |
| Mark the links as complete, and give imports a ledger of their own | Chosen |

The mark is an ordinary link, to the import ledger. A name without it means what it did. It is made only from cluster version 34: we first took it for harmless to 9c5d3a5, which was wrong (bug 560).
A collection that gives up a name replaces the earlier links, since it inherited all that they led to.

A new collection takes a ledger with a suffix only if the plain one is in use or has foreign records. The ledger's name
is also the collection's label in metrics, which should not change without need.

## Where a holder's say ends

A link has no end in time. With links alone, renaming `listings`, emptying it with bans and then renaming `v2` to `listings` still emptied `v2`.

| Option | Outcome |
|---|---|
| Cut the ledger off at the time of the move | Rejected: a ban's time is one gateway's clock, and an imported ban can be of any age |
| Go by the collection that a ban's note names | Rejected: a lift names none, and neither does a note name an alias |
| Copy the bans to the name's own ledger once the move is fenced, and remove the link | Chosen |

The link is stored before the move, so a gateway that dies half way loses no ban. The name then follows its last holder until the call is repeated or the name is taken.
So does a name that 9c5d3a5 freed, since nothing says which bans came later.

A restore leaves out the bans of a collection from which the backup's rows took a name, unless it has the same root or has taken a name back.
Its earlier bans came with the name, and so are in the backed-up collection's own ledger.
