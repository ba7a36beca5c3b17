# Bug 316: `st_dwithin` passed a shape on the far side of the globe

State: fixed

Found by: an independent review, before any release.

## How it showed

A line in New Zealand passed a filter for 5 km round Madrid, so a delete by that filter would have removed it.

## Cause

Edges were measured as straight lines in an azimuthal projection about the centre. The point opposite the centre is that projection's whole rim, so a short edge that passes near it was drawn across the middle.

## Fix

An edge is measured as an arc of a great circle.

## Tests

`TestDistancesAreInMetres`, in internal/data/geo.
