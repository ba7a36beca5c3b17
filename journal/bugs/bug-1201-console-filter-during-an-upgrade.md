# Bug 1201: during an upgrade, the console's filter had two meanings

State: fixed

Found by: an independent test of the fix for bug 775. No release had it.

## How it showed

On a new gateway among nodes of ca3a802a, `a != 2` passed a sealed row with no `a` and left out an unsealed one. A query passed both.

## Cause

Comparisons must stay lenient below cluster version 36. The Milvus API saw to that, but the console parses its own filter. The gateway then judged its rows strictly, and the older query node ignored the mark.

## Fix

The console makes its filter lenient below that version too. Nothing else parses a user's filter.

## Tests

`test_filters_and_upserts_change_their_meaning_at_the_raise`.
