# Folding to ASCII, and old stemmers

## Problem

Two spellings of a word gave two terms, so a search or a delete by text missed rows without saying so: bugs [1143](../bugs/bug-1143-asciifolding-folds-too-little.md) and [1144](../bugs/bug-1144-stemmers-know-one-spelling.md).
No term is stored, so neither fix changes a format. Once an analyzer is released, changing it will need a cluster version, since two nodes must make the same terms.

## Folding

The reference is tantivy 0.27, whose filter Milvus uses. It folds 1,242 characters.

| Option | Left unfolded | Verdict |
|---|---|---|
| Unicode's decompositions, and 16 letters | 436 | The fault |
| A copy of tantivy's table | 0 | It is another project's work, and has mistakes: `ǧ` becomes a capital |
| A library that transliterates | Not run | It would also turn Russian and Chinese into Latin letters, which Milvus does not. AnyAscii's Go module could not be had |
| **Decompositions, and then Unicode's names** | 0 | Chosen. `x/text` has the names, and they add 1.1 MB to the program |

A Latin letter's name says what it resembles: LATIN SMALL LETTER R WITH HOOK. Ten letters have words for names, such as THORN, and punctuation takes 19 rules.
Eight rare letters differ from tantivy's in case, and `ẛ` is an s here and an f there. About 1,550 further characters are folded, most of them by their decompositions.

The first rules made a d of `ↀ`, ROMAN NUMERAL ONE THOUSAND C D, so they now apply only to letters. `½` is kept, as in tantivy, since `1½` would become `11/2`.

## Stemming

| Option | Verdict |
|---|---|
| A newer blevesearch/snowballstem | 0.9.0, of 2020, is its last release |
| Snowball's own Go module | It could not be had. It has only the runtime, so the generated stemmers would have to be copied into the tree |
| tebeka/snowball | It needs cgo, and the program is built without |
| kljensen/snowball | It has 7 of the 17 languages |
| **Respell each word for the old algorithm** | Chosen. It cures the misses between spellings, and leaves out the later rules for suffixes |

These are the words of Snowball's own test vocabularies whose stems differ from PyStemmer 3.2.1's. tantivy 0.27 gave the same counts.

| Language | Words | Before | After | What changed, or what is left |
|---|---|---|---|---|
| Turkish | 96,325 | 9,204 | 2 | Suffixes after an apostrophe |
| Romanian | 22,570 | 3,085 | 0 | Commas and cedillas |
| Russian | 49,785 | 112 | 0 | `ё` |
| Spanish | 28,377 | 8 | 0 | `-acion` without its accent |
| Danish | 23,830 | 1 | 0 | A doubled digit |
| German | 35,033 | 1,247 | 1,170 | `ae`, `oe` and `ue` are cured. Endings such as `-et` are left |
| Swedish | 30,623 | 524 | 524 | Mostly `-et` |
| French | 20,805 | 112 | 112 | Endings after `ï` and `ë`, among others. Elisions are cured, but the vocabulary does not show it |
| Finnish | 49,962 | 111 | 106 | Doubled digits are cured. Foreign names are left, among others |
| English | 29,417 | 38 | 38 | Exceptions such as `organic` and `evening` |
| Norwegian | 20,628 | 3 | 3 | `-ers` |
| Dutch | 45,669 | 20,897 | 20,897 | Snowball 3 has another algorithm by that name |

Arabic, Hungarian, Italian, Portuguese and Tamil did not differ. The report had named only Russian. The worst find was Finnish, in which a search for `2000` matched `200`.
Which version of Snowball a Milvus server has was not checked. If a current library in pure Go appears, it replaces the respellings.
