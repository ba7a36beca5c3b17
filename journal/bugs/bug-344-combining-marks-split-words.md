# Bug 344: a combining mark split its word

State: fixed

Found by: an [independent review](../reviews/review-of-text-and-hybrid-search.md), by reading. No release had it.

## Cause

The standard tokenizer took only letters and digits. So "Müller", with its umlaut as a character of its own, gave the terms `mu` and `ller`.
A delete by `TEXT_MATCH` would miss the rows that spell the name the other way, and take those with a decomposed "Möller". Hindi and Tamil words broke at each virama.

## Fix

Combining marks count as part of a word, except those of an emoji. Each word and each stop word is put in Unicode's composed form. No term is stored, so no data changes.

## Tests

`TestCombiningMarksStayInTheirWords`, in internal/data/analysis.
