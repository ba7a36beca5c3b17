# Bug 268: the Go client stored a dynamic field's bytes in base64

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

A row was written with `"seller": []byte("mallory")`, and a delete by `seller == "mallory"` left it.

## Cause

The client refused a `[]byte` only as a declared field's whole value. Dynamic fields are members of one map.

## Fix

It looks for bytes wherever the JSON encoder goes: in maps, lists, pointers and structs, but not in types that encode themselves.

## Tests

`TestBytesAreRefusedAtAnyDepthOfADynamicField`.

## Cost

A program that wants base64 must now encode it.
