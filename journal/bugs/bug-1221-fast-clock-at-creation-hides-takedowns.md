# Bug 1221: A fast clock at a collection's creation hides the takedowns that follow it

State: fixed

Found by: [an independent review](../reviews/review-of-names-and-imports.md), from the gaps that the cure's author had listed.

## How it showed

A gateway whose clock was 8 s fast created v2. A key was then taken down under the alias, and copied to v2. Once 8 s had passed the switch succeeded, and the row was back.

## Cause

A move checks the takedowns since the next holder was created. That time was from a gateway's or a command's wall clock, and takedowns are stamped by the logs.

## Fix

A creation notes the time in the existing collections' logs, if that is earlier. The gateway has it already from the leaders' replies, so no shard is asked, and one that is down stops no creation.

| Which time | Outcome |
|---|---|
| Each collection's own | Exact, but the catalog would grow as the square of their number |
| The new collection's first entry | It may follow the creation's reply, and so a takedown |
| The slowest shard's | A slow reply makes a reading early, so a delete just before the creation would stop a move by chance |
| The fastest shard's, but at most 1 s after the slowest | Chosen |

The note is apart from the creation's own time, which other rules compare with drops. Older releases carry it along unread.

## Tests

`test_a_fast_clock_at_a_collections_creation_hides_no_takedown`, in both layouts.

## Cost

About 40 bytes in each definition. If a stream node's clock is fast too, up to 1 s can still be hidden. A gateway that has heard from no shard, or one of an older release, notes nothing.

## Later

A move now counts every takedown on record ([bug 1320](bug-1320-rows-older-than-their-new-collection.md)), so no clock dates a creation. The note and its cost are gone, and so is that second.
