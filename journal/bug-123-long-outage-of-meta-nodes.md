# Bug 123: counts, queries and deletes by filter time out after minutes without the meta nodes

State: open

## How it showed

In the [promise check](promise-checks.md), `long-no-meta` 615708 at 624ed7e, on two cores, every meta node was down for 320 s. The median
count took 0.01 s at first, 0.18 s after two minutes, and over 8 s after 220 s. In all, 534 calls timed out or waited, nearly all of them
counts, queries and deletes by filter. The whole run wrote only 56,000 rows and deleted 41,000 keys. P58 says that queries and writes go on.

## Cause

Not confirmed. Nothing is sealed without a coordinator, and a count lists every unsealed key, so this may share the cause of bugs 53
and 54. With one client and no meta nodes, a count went from 11 ms to 36 ms as the unsealed rows went from 8,000 to 58,000, three quarters
of them deleted. Several such calls at a time may be enough to saturate two cores. The review's run of this profile, on five cores, held.

## Fix

None has been tried. Run the profile again once bugs 53 and 54 are fixed.

## Tests

`taskset -c 0,1 make promises PROFILE=long-no-meta SEED=615708`, which takes seven minutes. The failure was seen once. There is no shorter test.

## Cost

None yet.
