package serving

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Text nodes hear of a view when gateways do, and must then apply its delta and load its new regions.
// Until they have, searches of text stay on an earlier view. Every held view gives the same answers.

const (
	// textNodeLag is how long they may stay. Query nodes serve a replaced view for longer, so they can still back the text nodes up.
	textNodeLag = 2 * time.Second
	// textWatchEvery is the pause between looks for new views and new text nodes, and textIdleEvery is that while there are none.
	textWatchEvery, textIdleEvery = 50 * time.Millisecond, time.Second
)

// watchTextNodes keeps every held view told of what each text node serves, until ctx ends.
func (h *Host) watchTextNodes(ctx context.Context) {
	type watch struct {
		view *heldView
		node transport.Addr
	}
	var watching sync.Map // of watch
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for pause := textIdleEvery; wait.Sleep(ctx, pause) == nil; {
		pause = textIdleEvery
		for _, node := range h.textNodes() {
			pause = textWatchEvery
			for _, c := range *h.open.Load() {
				if !c.Def().Schema.HasFurtherVectors() {
					continue
				}
				for _, v := range c.views() {
					if !v.withinTextNodeLag() || len(v.Regions) == 0 {
						continue
					}
					if _, begun := watching.LoadOrStore(watch{v, node}, true); !begun {
						watchers.Go(func() {
							defer watching.Delete(watch{v, node})
							c.watchTextNode(ctx, v, node)
						})
					}
				}
			}
		}
	}
}

// textNodes returns those that are alive and not drained.
func (h *Host) textNodes() (nodes []transport.Addr) {
	for _, m := range h.Meta.Members() {
		if m.Serves(meta.TextRole) && !h.State.Catalog().Drains(m.Addr) {
			nodes = append(nodes, m.Addr)
		}
	}
	return nodes
}

// watchTextNode follows what one node serves at one view, for as long as both are in use.
func (c *Collection) watchTextNode(ctx context.Context, v *heldView, node transport.Addr) {
	h := c.host
	peer := h.fanout.QueryNodes.Resolve([]transport.Addr{node})[0]
	ask := protocol.AskServedRegions{Collection: v.Collection, Stamp: v.Stamp}
	for ctx.Err() == nil && v.withinTextNodeLag() && (*h.open.Load())[v.Collection] == c {
		if !slices.Contains(h.textNodes(), node) {
			v.SetTextRegions(peer, nil)
			return
		}
		calling, cancel := context.WithTimeout(ctx, protocol.ServedRegionsWait+time.Second)
		ids, err := protocol.ServedRegionsMethod.Call(calling, h.Net, node, ask)
		cancel()
		v.SetTextRegions(peer, ids)
		ask.Known = len(ids)
		if err != nil {
			_ = wait.Sleep(ctx, textIdleEvery)
		}
	}
}

func (v *heldView) withinTextNodeLag() bool { return v.replacedFor() < textNodeLag }

// bestForText returns the position of the view, among some that are newest first, that needs the query nodes least.
func bestForText(views []*heldView) (best int) {
	for i, v := range views {
		current := v.withinTextNodeLag() && v.Schema == views[0].Schema // It was opened under the same definition.
		if current && v.WithoutTextNode() < min(len(v.Regions), views[best].WithoutTextNode()) {
			best = i
		}
	}
	return best
}

// oldestForText returns the oldest of some views, newest first, that searches of text are using.
func oldestForText(held []*heldView) view.Number { return held[bestForText(held)].Number }

// inOrderOfTrial returns some views, which are newest first, in the order in which the query should try them.
func (q *Query) inOrderOfTrial(views []*heldView) []*heldView {
	for i := range q.Requests {
		if !reader.SuitsTextNodes(&q.Requests[i]) {
			continue
		}
		if best := bestForText(views); best > 0 {
			return slices.Concat(views[best:best+1], views[:best], views[best+1:])
		}
		break
	}
	return views
}
