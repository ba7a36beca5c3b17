# Bug 664: the Go client stores an array that is given as raw JSON as the codes of its characters

State: fixed

Found by: an independent test of the clients.

## How it showed

An insert gave `json.RawMessage("[42]")` for an Array of Int64. It was acknowledged, and stored `[91, 52, 50, 93]`. Raw JSON is decoded for the other types of field.

## Cause

The client takes any slice for an array's elements, and a `json.RawMessage` is a slice of bytes.

## Fix

Raw JSON is split into its elements, which are converted as any others are. Anything but an array or a null is refused.

## Tests

`test_own_client_writes_an_array_that_is_given_as_raw_json`. Also `TestAnArrayMayBeRawJSON`.

## Cost

None.
