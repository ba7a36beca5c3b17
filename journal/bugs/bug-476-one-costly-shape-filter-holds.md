# Bug 476: One costly shape in a filter holds up other callers' searches and deletes

State: fixed

Found by: an independent test of costly calls (X4); an independent test of costly calls (X5).

## How it showed, and its cause

### X4

- **What happens:** a valid MULTIPOLYGON of 840 triangles that meet in one point (27 KB, within the 4,000 vertices) takes about 0.7 s of CPU to validate. One search with a read token, of 1,000 vectors and one such shape, holds up plain searches of *another collection*, by another token and gateway, for seconds.
- **Promises:** P74 (docs/security.md, Processor time), P76 (a filter's work).
- **Repeats:** 3 of 3 (1.4, 1.8 and 2.5 s; in the last, plain searches were also refused as overloaded). Control (the same triangles apart) passed 2 of 2 (68 ms in the one that I printed). Two other forms did not show it: 64 vectors with five shapes, and six single searches with two. The last two runs shared their cores with X5's cluster, as did their controls.
- **Cause:** `filter.Decode` -> `prepareSpatial` (filter.go:173) -> `geo.NewQuery` -> `geo.Check` validates each shape again. That runs as a quick worker (internal/role/query/reads.go) decodes the read, before it can move to the slow slots, with no meter and no cancellation. The gateway validates each shape twice more.

### X5

- **What happens:** one delete by filter with a few of those shapes, while another client keeps rewriting one matching row. With no fault, other callers' deletes by key through that gateway wait for seconds, again and again, or fail with "outcome unknown ... shard c/0 has no leader that this gateway can reach". The delete by filter had not ended after 80 s in one run, and was refused with that message in another.
- **Promises:** P72, P53.
- **Repeats:** 3 of 3 with three or four shapes (5.0 s with failures, 3.5 s, 4.7 s). Control passed 2 of 2 (8 ms in the one that I printed). The collection must be flushed. With six shapes one run stayed under 3 s, for a reason that I did not find, and I stopped another at 50 s.
- **Cause:** `filterDelete.recheck` sends the filter as `Condition.OrMatches`. `Server.handleRequest` (internal/role/stream/server.go) decodes it in the transport's handler, which validates every shape (as in X4). By the stalls, that gateway's other requests to the node wait behind it, and each resend or recheck pays again.

## Fix

A shape is validated once, by the gateway that parses it, on the call's own goroutine. Nodes that decode a filter check only the shape's layout, in linear time.
The shapes of one filter may take about ten seconds to validate in all, judged beforehand by the pairs of edges whose boxes meet.
A leader still applies a spatial `OrMatches`, because a hot row could otherwise never be deleted. Each step is [charged before it runs](bug-478-cheap-filters-on-shapes-refused.md), so the leader skips a key that would cost too much.

## Tests

`test_X4_one_search_with_a_shape_holds_up_another_collections`, `test_X5_delete_by_filter_with_shapes_blocks_deletes_by_key`, and `TestOnlyCheckValidates`.

## Cost

A filter with over about 16 of the costliest shapes is refused.
