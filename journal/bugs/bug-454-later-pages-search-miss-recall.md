# Bug 454: Later pages of a search miss the recall

State: fixed

Found by: an independent test of the answers of reads (A4).

## How it showed, and its cause

- **Kind:** wrong answer (recall). **Promises:** P36, P136, P229.
- **What happens:** on 120,000 rows, the fifth page of ten sellers has a recall of 0.91. The first has 0.98, and the fifth ungrouped page 1.00. An ungrouped page at offset 45 has 0.84. A row counts as right if it belongs on that page or any earlier one.
- **Caveat:** the guide says that a plain offset "should be a multiple of the limit", though not that recall is lost. The grouped case follows that advice.
- **Repeated:** 2 of 2 each; both controls passed 2 of 2. Other data gave 0.948 (grouped), and 0.925 and 0.895 (other offsets).
- **Cause:** `searchPage` in internal/api/milvus/pages.go gives `laterPage` and its thorough search only to ungrouped multiples. Otherwise 0.95 is planned over offset + limit rows, and nearly all the misses fall in the tail, which is all that is returned.

## Fix

A grouped page, or one whose offset is no multiple of its limit, divides the misses that it may have by (offset + limit) / limit, rounded up to a power of two.
So the fifth page of ten searches at 0.994. From the third page on, that also means ranking by raw vectors. The added time was not measured. Other pages keep their thorough search.

## Tests

`test_A4_a_later_page_has_the_default_recall`.
