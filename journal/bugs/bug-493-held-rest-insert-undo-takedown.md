# Bug 493: A held REST insert can undo a takedown if its clock is fast or its link steadily slow

State: open

Found by: an independent reading of the project's records (K9).

## How it showed, and its likely cause

A held REST insert undoes a takedown if its clock is fast or its link steadily slow. An SDK's restart for a changed schema does too.

## Why no server can fix it

In each pair the cluster gets the same bytes at the same readings of its clocks. The first history must apply, and the second must not.

| Part | A new call | An old one |
|---|---|---|
| A fast clock | A row is taken down at 1 s. At 3 s a seller with a right clock lists it, and states 3 s | At 0 s a seller whose clock is 3 s fast lists it, and states 3 s. It is taken down at 1 s, and the insert arrives at 3 s |
| A steadily slow link | The seller's clock is 3 s slow, so every request states 3 s before its arrival. It lists the row 2 s after the takedown | The clock is right, and every request takes 3 s. It listed the row 1 s before the takedown |
| [A restart for a new schema](bug-259-node-restart-at-another-gateway.md) | The reply that tells of the schema is lost, and the call fails. The row is taken down. The program reads the schema and lists the row | That reply is held until after the takedown. The SDK then reads the schema and sends the rows again |

In the second pair a server could refuse both, but a client with a slow clock could then not list a key again promptly. A REST client answers no challenge that would measure its link.

A ban holds in all three cases.

## The part that is fixed

[A retry ID](bug-031-expired-retry-id.md) could apply twice if the clocks went back five minutes and the shard's tables had forgotten it. The durable record has the call's fingerprint, which depends on the ID.
The leader now looks such an ID up there, and answers that it has expired. If the record cannot be read in time, the write goes ahead, so that new takedowns are not refused.
`TestTheRecordStopsAForgottenIDWhenTheClocksGoBack` fails without this.

## Tests

`test_held_rest_insert_from_a_fast_clock`, expected to fail.
