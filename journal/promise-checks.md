# Runs of the promise check

[The promise check](../test/promises/README.md) judges what clients saw against [the promises](../docs/promises.md). This file
records every run, failures included. Add each new run, and do not repeat one in order to get a pass. Bugs are named by their
numbers in journal/bugs.md.

A seed fixes the rows and the kinds of fault, but not the timing, so a failure may not repeat:

    make promises PROFILE=slow SEED=579827 SECONDS=90

The 45 runs of the independent review at 624ed7e are summarised in the last column of the promises.
