# Bug 493: A held REST insert can undo a takedown if its clock is fast or its link steadily slow

State: open

Found by: an independent reading of the project's records (K9).

## How it showed, and its likely cause

A held REST insert undoes a takedown if its clock is fast or its link steadily slow. An SDK's restart for a changed schema does too. A retry ID applies twice if clocks go back five minutes.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
