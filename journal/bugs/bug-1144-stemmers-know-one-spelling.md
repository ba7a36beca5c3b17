# Bug 1144: the stemmers knew only one spelling of a word

State: fixed

Found by: an independent test with outside reports, files and libraries. No release had it.

## How it showed

`ёлка` and its plural `ёлки` had different terms. A comparison with Snowball 3 then showed that Romanian's modern letters were unknown, as were German's `ue` and Turkish's apostrophe, and that Finnish and Danish cut a digit from `2000`.

## Cause

The library's algorithms are older than Snowball 2.

## Fix

Each word is respelled before it is stemmed, and no stem loses a digit. The algorithms' later rules for suffixes are still missing, for want of a current library in pure Go. See [the options and what still differs](../search/folding-and-stemming.md).

## Tests

`TestStemmersKnowEachSpelling` and `test_a_takedown_by_text_reaches_another_spelling`.

## Cost

One more pass over each word in seven languages, which was not timed.
