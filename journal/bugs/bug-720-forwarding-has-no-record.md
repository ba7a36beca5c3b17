# Bug 720: a change of where takedowns are forwarded had no record of its own

State: fixed

Found by: reading the code after bug 643.

## How it showed

A resent call set `tidewater.forward_takedowns_to` again after another client had dropped it. A drop of that property could be refused because another property had just changed.

## Cause

`SetSuccessor` checked a call against the definition's last change of any kind, and not at all if there was no successor.

## Fix

`Naming.SuccessorSetIn` keeps the version in which the successor was last set or dropped. A call is checked against that, and against the collection's last new name.

## Tests

`test_resent_change_of_where_takedowns_are_forwarded`.

## Cost

One number in the definition, which is kept only once the cluster version is raised.
