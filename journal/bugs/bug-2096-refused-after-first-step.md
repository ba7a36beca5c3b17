# Bug 2096: The Go client's Create and AddField could say refused after they had applied

State: fixed

Found by: an independent test of the clients (a lead).

## How it showed

It was found by reading. If the call that sets a vector's metric was refused, so was the whole, though the collection or field had been made.

## Cause

Each makes several calls, and returned the last one's outcome.

## Fix

[Any failure of a later step](../../client/client.go) is `ErrUnknown`.

## Tests

`TestACallWhoseFirstStepAppliedIsNotRefused`.

## Cost

None.
