# Review of the fixes for bugs 47 to 52, 56, 66 and 110

An independent review read these fixes, looking above all for a log that is trimmed or a file that is deleted while a view needs it.
It found none. The floor is always the frontier of a published view, and a gateway whose mirrors are trimmed past its view refuses to read it.

## Found and fixed

- **Every gateway gave up at once.** When all the gateways lost the store and the other nodes went on sealing, all of them stopped answering
  after 192 MiB of writes, although clients had nowhere better to go (P58). That bound now applies only while another gateway is up to date.
  Otherwise it is 1 GiB. Test: `test_reads_go_on_when_every_gateway_loses_the_store`.
- **A gateway said that it was ready while no query node served its view** (P66), as when the query nodes restart while it has no store.
  A gateway that is stuck now looks for one key in every region twice a second, and counts the collection as unreadable while that is refused.
  Test: `TestAGatewayWhoseOldViewNoQueryNodeServesIsNotReady`.
- **Query nodes that failed one after another were all emptied.** An emptied node no longer counted as struggling, so the rule that spares a
  cluster in which many struggle never applied. The regions of one node can be what fills the next one's disk. At most a third are now on
  probation at once. Test: `TestNodesThatFailOneAfterAnotherDoNotAllGiveUpTheirRegions`.

Each test fails without its fix.

## Tried, and held

- With the fixes for bugs 48, 49, 51, 52, 66 and 110 taken out, their main Go tests fail.
- The fault scenarios `drains`, `regions-reshape`, `zone-isolated` and `lost-machine`, and 400 fresh seeds of the simulator, from 8842000.
- No coordinator resigned while the store was down for all three meta nodes (25 s), failed for each of them 30% of the time (70 s), or took 0.3 to
  1.3 s at random (70 s). The load was light. Nothing limits how often coordinators resign, so a worse store may yet make them take turns.
- A restarted query node is ready at once if it is the only one, or if the other one is dead.

## Limits that remain

- If every gateway lacks the store while the other nodes have it, reads stop after 1 GiB of writes, or after five and a half minutes of them. See [bug 145](../bugs/bug-145-every-gateway-without-the-store.md).
- Under heavy writes the floor passes a copy that is only a second behind. If the other copy is lost just then, reads wait for the first to catch up.
