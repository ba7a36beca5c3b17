# Bug 1143: `asciifolding` folded less than Milvus's

State: fixed

Found by: an independent test with outside reports, files and libraries. No release had it.

## How it showed

`women's` did not find `women’s`, so a delete by `TEXT_MATCH` left that row. Of the 1,242 characters that tantivy 0.27 folds, 436 were left alone.

## Cause

The filter used Unicode's decompositions and a list of 16 letters. Curly quotes, dashes, and letters with a hook or a stroke have no decomposition.

## Fix

Such a character is folded by its Unicode name. See [the options](../search/folding-and-stemming.md).

## Tests

`test_asciifolding_folds_whatever_tantivy_does`, `TestFoldingToASCII` and `test_a_takedown_by_text_reaches_another_spelling`.

## Cost

Unicode's names add 1.1 MB to the program. A term in ASCII costs what it did.
