# A write carries the epoch that decoded it

Writes checked only the routing part of the epoch, so a gateway that had missed a change wrote by the old definition (bug 401).

## Options

Only the last was built. The others were ruled out by reading.

- **Raise the routing epoch at every change.** The gateway would resend rows that it had decoded wrongly.
- **Decode again as a new write.** A write's ID depends on its decoded content, so a shard that took the first attempt could apply an append twice.
- **Decode again under the first attempt's identity.** Chosen. Leaders already look up the ID before they check `BeforeEpoch`, so no message or file changes.

## Design

`gateway.Decoded` gives a call's writes their name and definition, and `send` gives every write the whole epoch.
After a refusal, it resends if the new definition `DecodesLike` the old. Otherwise `writeTo` decodes the call again.
A delete by filter starts again when a scan shows a newer epoch, and keeps its count. A delete that some shards have applied is finished instead. Decoding it again miscounted its rows (bug 541) and skipped pages (bug 547).
REST rows become columns anew at each decoding. A request that does not decode is refused only by a definition that is known to be current.

## Limits

- A partly applied write that cannot be finished within 2 s ends as unknown, because shards remember its name only briefly.
- The definition travels in the context, so the compiler does not demand it. `send` fails a write that has none. Copies of bans bypass it, since they mean the same under every definition.
- A delete by filter starts again at every change, so changes that come faster than one scan would starve it.
