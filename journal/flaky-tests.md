# Tests that failed now and then

CI runs once, on a small machine, so a test that fails one time in fifty refuses good work. Each such
failure is treated as a report of a bug until it is shown to be the test's own.

## A healthy cluster that said it was not

The Node SDK's `checkHealth` came back false once, while other clients' tests were creating and dropping
collections. The guess was that a new collection had no leader yet. It was wrong: the call waits 3 s for
one, and the whole test took 0.5 s. The check lists the collections and then runs a barrier on each, and
one had been *dropped* in between.

Three clients that created and dropped collections for 10 s showed that, and something worse beside it.
`/status` did have the guessed fault, and on every gateway at once, so a load balancer would have had none left.

| | Polls | `checkHealth` false | `/status` unready |
|---|--:|--:|--:|
| Before | 1,297 | 22 | 292 |
| After | 1,443 | 0 | 0 |

A dropped collection now counts for neither. One made since the gateway started gets 10 s to come up. Not
counting it until it had first been read would be simpler, but a gateway that could reach no stream node
would then stay ready for ever in a new cluster.
