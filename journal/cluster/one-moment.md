# A change takes effect at one moment

A change is published in the catalog, and then fenced in the logs. In between, some gateways use the old definition and some the new.
That let a strong read return a taken-down row during a switch (bug 402), and revived expired rows when a TTL ended (bug 404).
Only the chosen options were built. The others were ruled out by reading.

## A name moves

- **Publish "moving", fence, and then publish the new holder.** If the store or the caller fails in between, the name leads nowhere and takedowns fail.
- **Have each gateway fence the last holder before it first uses the name.** Nothing is stored, but a restarted gateway would need the old collection's logs for ever.
- **The same, with a mark.** Chosen. The move is published as `Unfenced`, and a look-up that meets the mark fences the last holder itself.
  The mover clears the mark, or a chore does. So the name works without the store and without the mover.

## A TTL is raised or ended

- **Keep the old rule through the fence, and then record its cutoff.** The second write has the same gap as the first.
- **End the old rule at a time in the future.** No read waits, but a slow fence overruns any fixed time.
- **Have reads wait for the cutoff.** Chosen. The change is published with an `EndingTTL`, under which nothing is read. After the fence, a second write records the cutoff.
  A read that has waited 1 s does that step itself. All gateways must agree on one cutoff, so unlike a move this needs the store.
