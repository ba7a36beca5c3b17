# Bug 1081: a REST search replaced a field named `distance` with the score

State: fixed

Found by: an independent review of the known losses.

## How it showed

A row had `distance` 4242. A search with `"outputFields": ["distance"]` returned its score there, with no error.

## Cause

Milvus's REST reply puts the score among the row's fields, and the score was written last.

## Fix

A search that names the field is refused. So is one in which a hit would have it: by `*`, by `$meta`, or as the name of the key. No other route returns a score.
Another name for either would break the programs that read Milvus's reply.

## Tests

`test_rest_search_does_not_replace_a_field_with_the_score`.

## Cost

One lookup for each hit. A search for `*` in such a collection must list its fields.
