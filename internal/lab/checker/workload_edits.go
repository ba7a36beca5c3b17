package checker

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
)

// editedFields are the dynamic fields that edits set. Each gets the Version of its edit.
var editedFields = [...]string{"price", "stock", "rank"}

// allFields is the Field of a read that asks for all of them.
const allFields = "*"

// editRows has one client for each field edit the same few rows at once, through any gateway, while one of
// those rows is deleted or banned. Half of the rows are new, and the others may be sealed. No key is inserted twice.
func (r *Recorder) editRows(ctx context.Context) {
	m := &moderator{session: r.newSession(), episode: r.newEpisode(Edits)}
	m.collection = m.episode.collection
	m.insist(ctx, m.collection, func(g *gateway, ctx context.Context) (*commonpb.Status, error) {
		g.dynamic = true
		return createCollection(g, ctx)
	})
	defer m.callers.Wait()
	var listed []int64
	for sleep(ctx, pace) {
		fresh := m.once(ctx, Call{Kind: Insert, Keys: m.episode.stock.fresh(3)}).Keys
		listed = append(listed, fresh...)
		keys := append([]int64{pick(m.rand, listed...), pick(m.rand, listed...), pick(m.rand, listed...)}, fresh...)
		for _, field := range editedFields {
			gateway, level := m.anyGateway(), readLevel(m.rand)
			edit := func() {
				m.episode.overREST(ctx, Call{Kind: Edit, Gateway: gateway, Keys: keys, Field: field, Version: m.episode.stock.newVersion()})
			}
			m.callers.Go(func() {
				edit()
				edit()
				m.episode.overREST(ctx, Call{Kind: Get, Gateway: gateway, Keys: keys, Level: level, Field: allFields})
				edit()
			})
		}
		if m.rand.IntN(3) == 0 {
			m.order(ctx, Ban, fresh[:1])
		} else {
			m.once(ctx, Call{Kind: Delete, Keys: []int64{pick(m.rand, keys...)}})
		}
	}
}

// overREST makes one attempt at a call through the REST API.
func (e *episode) overREST(ctx context.Context, c Call) *Call {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c.REST = true
	return e.timed(&c, func() {
		api := e.recorder.gateways[c.Gateway].rest
		api.collection = c.Collection
		api.call(ctx, &c)
	})
}
