# Bug 1220: Copied bans silently miss keys of another type

State: fixed

Found by: [an independent review](../reviews/review-of-names-and-imports.md), from the gaps that the cure's author had listed.

## How it showed

`bans copy` of a ban of "1000000000000000" into a collection with integer keys printed "Copied", exited with 0, and left the row live. So did `bans sync`. A ban of 0 bound "" in place of "0".

## Cause

A ban keeps only its key's digest, and only some digests can be converted (bug 424). That cure checked a name's change of type, and these commands change no name.

## Fix

The commands apply every ban that converts, leave out the others, and fail with their count. Since those are left out, a repeat fails too. Once the number is banned in the target, its text is recognised, and the command succeeds.

Refusing the whole copy would have made the other takedowns wait. Copying everything and warning would have warned only once.

A place does not record its type of key. So a sync into string keys copies a ban of 0 or "", which may be meant for "", and fails that once.

## Tests

`test_bans_of_strings_that_would_bind_no_integer_are_refused` and `test_a_ban_of_zero_is_not_copied_as_one_of_the_empty_string`.

## Cost

A ban of a string that is no number cannot be told from one of a long number, so it fails such a copy until it is lifted. A sync reads the place's bans twice more.
