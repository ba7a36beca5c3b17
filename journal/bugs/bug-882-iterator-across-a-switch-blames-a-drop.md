# Bug 882: an iterator across a switch said that its collection had been dropped

State: fixed

Found by: an independent reading of the project's records (K37).

## How it showed

After a switch of its alias, an iterator rightly failed, but with "dropped and created again".

## Cause

That message was older than aliases and renames.

## Fix

The message says that the name has passed to another collection, and to start a new iterator.

## Tests

`test_iterator_across_a_switch_says_why_it_fails`.

## Cost

None.
