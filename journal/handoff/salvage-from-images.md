# Loading a region from its image alone

If a file in the store is lost and both owners restart, their disks have the last copies. Those could not be used, since only the store said which rows were live ([bug 496](../bugs/bug-496-last-copy-given-up-before-mending.md)).

| Option | Outcome |
|---|---|
| Keep the images while damage is known | Built first. It kept bytes that nothing could load, so the rows still did not come back |
| Work out the live rows from the image and the deltas | Not built. An image has rows of views that were never published, and checkpoints remove the deltas that would tell them apart |
| Record the live rows, and always restore from that | Not built. A restart would no longer cure a node's mistake |
| Record the live rows, and believe that only if a file is damaged | Chosen. In the test the rows are back, and the file is replaced, within 8 s of the cluster's first start |

A region that is loaded so is in the state of a node that was paused at that frontier. The deltas since then hide the later takedowns, and the planner compares its digest with the other owner's, as always.

The record names the image's length and running checksum, so it cannot be applied to an image that has since been cut or rewritten. It is refused after a view has been undone.
It is overwritten in place, because a log of bitmaps would grow for as long as the region lives.

We expected the planner to give the region to spare nodes that cannot load it, and to need a change. In two trials with spares, the owners killed or paused for 40 s, the rows were back about 30 s after their return without one.
