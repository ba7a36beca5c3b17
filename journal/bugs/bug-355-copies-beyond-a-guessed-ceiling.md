# Bug 355: a guessed ceiling could leave out the copies with the lowest keys

State: fixed

Found by: an independent review, which read the code. It has not been seen on a cluster.

## Cause

A [guess](../search/guessed-ceiling.md) held if enough rows had estimates within it. A node estimates a lone row from its codes, and scores several copies of one vector exactly.
If the guess fell between the two figures, the second node left its copies out, and the answer could have a copy with a higher key in their place. The scores were right, but pages might not have agreed.
It also needed the search's spare rows to be used up, by deletes or by lone copies on other nodes.

## Fix

A row counts only if its `Reach` is within the guess, as for every other ceiling.

## Tests

`TestAGuessDoesNotHoldIfCopiesOfItsLastRowMayLieBeyondIt`, in internal/cluster/reader, gives the check such replies.
