# Bug 555: a resent delete that is a ban undoes a lift or a relisting, or fails though its row is gone

State: fixed

Found by: an independent test of the clients.

## How it showed

Where deletes are bans, a delete applied, its reply was lost, and the ban was lifted.

- pymilvus's retry banned the key again.
- Java's retry of the filter `id in [1]` erased a later listing.
- If the key had been listed and deleted again, the retry ended as `outcome unknown` in Node, pymilvus and the Go client. The fix of bug 464 caused this one.

## Cause

Each attempt without an ID makes a new ban, and the guard does not count a lift as a change. `pastedByJava` skips the guard. `banGuarded` lacks the plain delete's `noneMatch` step, and drops the retry ID.

## Fix

A delete that repeats one on record now reads its keys' bans, and a lifted one is a conflict. So a retry is stopped, and a new call bans the key once it has passed its challenge.
A stopped retry succeeds if all its keys are banned and their rows are gone.

Java's filter is guarded unless it is spelt exactly as the SDK spells `ids`. What is left is bug 568.

## Tests

`test_resent_delete_that_is_a_ban`.

## Cost

A repeated delete of keys waits up to 1 s for the object store. If the bans cannot be read by then, the takedown wins and bans the key again.
