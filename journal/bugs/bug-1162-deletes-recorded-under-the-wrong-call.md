# Bug 1162: Some deletes are on record under the wrong caller or reason

State: fixed

Found by: listing every source of deletes for one test.

## How it showed

The rows of a dropped partition lost the drop's reason if a background purge or an import reached them first. Expired rows took the reason of the call that purged them.
A switch's holds appeared as a restore, with the reason of another call. A returning replica's deletes had no caller or reason.

## Cause

A delete took its cause from the call that sent it, which may be finishing the work of another.

## Fix

Such a call now gives the cause with `audit.WithCause`. The catalog keeps that of a partition's drop, and a returning replica hands over those of its writes.

## Tests

`test_a_delete_is_on_record`, with a case for each source.
