# Bug 1742: A page of the change feed ignores the defaults of added fields

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md).

## How it showed

A field with a default of 30,000 bytes was added to 20,000 small rows. `tidewater changes` then took the gateway to 2,997 MB, for pages that should end at about 8 MiB.

## Cause

A page was measured, and charged, by the rows as they were stored. An added field's default is not in them, and nor are the fields' names.

## Fix

[Each row counts](../../internal/api/milvus/change_feed.go) those bytes too. If a field is added while a page is read, the page is read again.

## Tests

`test_a_page_of_the_feed_counts_the_defaults_of_added_fields`.

## Cost

A page of rows that have their own values in such a field is shorter than it need be.
