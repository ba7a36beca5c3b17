# Holding a released version's messages fixed

## Problem

`wire.golden` lists every message's fields, so a change shows in review. But `-update` rewrites it, so nothing stopped a released version from changing.
Two builds could then both call themselves version 33, connect, and misread each other. The file also cannot see an encoder that changes while its struct does not.

## Options

| Option | Verdict |
|---|---|
| Compare with the last Git tag | An archive or a shallow clone has no tags |
| Hash the encoders' source | Every refactoring would need a version |
| A hand-written sample of each message | A new message or field is silently left out |
| **A second file for each released version, which `-update` does not touch, with generated samples** | Chosen |

The test finds every exported type with an `Encode` method in the four packages of messages, which were 47, and builds a small program that fills each by reflection and prints its bytes.
Values come from the fields' names, so swapping two fields shows. The samples are stored only at a release. In `wire.golden` they would have made parallel changes conflict.

While the newest version is released, nothing may differ. With a later version, released fields and numbers must remain, and bytes are no longer compared, since a new field changes them.
From then on it is the rolling upgrade's test, and review, that check that an old node can still read what a new one sends. A sample takes only one branch of an encoder.

The rule used to let an ignorable field in without a version. It no longer does: a version costs one line, and a test cannot judge what is safe to ignore.

## The rolling upgrade's test

It had one client, which made one call at a time. It now also has four that list a row, find it, take it down and look for it at three levels, and it compacts after the upgrade and after the rollback.
It also checks that log, delta and base files really have the next release's extension before going back, since without that the rollback would prove nothing.
