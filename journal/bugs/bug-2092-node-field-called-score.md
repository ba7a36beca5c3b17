# Bug 2092: In Node, a field called score replaced each hit's score

State: fixed

Found by: an independent test of the clients (C9).

## How it showed

A default search gave the scores 3.5, 5 and 1.5 for distances of 1, 4 and 9.

## Cause

The SDK writes a hit's fields into the object that has its score.

## Fix

[Such a search](../../internal/api/milvus/search.go) is refused, as REST's is for `distance`.

## Tests

`TestNodeCannotSearchForAFieldCalledScore`.

## Cost

Node must list its output fields in such a collection, since its default is all of them.
