# Bug 831: The Go client stores an array that is given as a named JSON type as the codes of its characters

State: fixed

Found by: an independent test of the clients.

## How it showed

An insert gave `[42]` in a named type of bytes that has `MarshalJSON`, as SQL libraries use for a JSON column. A JSON field stored `[42]`, but an Array of Int64 stored `[91, 52, 50, 93]`. A `json.RawMessage` is stored rightly.

## Cause

The fix of bug 664, in `fieldColumn`, tested only for `json.RawMessage`.

## Fix

Any slice of bytes that encodes itself, by a value or a pointer receiver, is read as the JSON that it gives. Other slices are still read element by element.

## Tests

`test_own_client_writes_an_array_that_is_given_as_a_named_json_type` and `TestAnArrayMayBeOfANamedJSONType`.

## Cost

Bytes that encode themselves as text, such as a `net.IP`, are refused for an Array. Convert them to `[]byte`.
