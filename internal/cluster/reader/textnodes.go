package reader

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A text node counts as one more owner of the regions that it serves, for the requests that it can answer.
// fanout covers regions with as few nodes as it can, so it prefers text nodes wherever they have more
// regions than query nodes do. If one fails or is late, fanout turns to the other owners as it always does.

// textRoutes says which regions of one view each text node serves.
type textRoutes struct {
	mu     sync.Mutex // guards served, and changes to cover
	served map[*fanout.Peer][]view.RegionID
	cover  atomic.Pointer[textCover] // nil until a read needs it after a change
}

// textCover is immutable.
type textCover struct {
	parts     []fanout.Part // as Routes.Parts, with the text nodes among the owners
	uncovered int           // how many have no text node
}

// SetTextRegions records the regions, by rising ID, that a text node now serves at the view.
func (v *Routes) SetTextRegions(node *fanout.Peer, ids []view.RegionID) {
	t := &v.text
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Equal(t.served[node], ids) {
		return
	}
	if t.served == nil {
		t.served = map[*fanout.Peer][]view.RegionID{}
	}
	t.served[node] = ids
	t.cover.Store(nil)
}

// WithoutTextNode returns how many of the view's regions no text node serves.
func (v *Routes) WithoutTextNode() int { return v.textCover().uncovered }

func (v *Routes) textCover() *textCover {
	t := &v.text
	if cover := t.cover.Load(); cover != nil {
		return cover
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cover.Load() == nil {
		t.cover.Store(newTextCover(v.Parts, t.served))
	}
	return t.cover.Load()
}

func newTextCover(parts []fanout.Part, served map[*fanout.Peer][]view.RegionID) *textCover {
	if len(served) == 0 {
		return &textCover{parts, len(parts)}
	}
	nodesOf := make(map[view.RegionID][]*fanout.Peer, len(parts))
	for node, ids := range served {
		for _, id := range ids {
			nodesOf[id] = append(nodesOf[id], node)
		}
	}
	cover := &textCover{parts: slices.Clone(parts)}
	for i, part := range parts {
		cover.parts[i].Owners = append(nodesOf[part.ID], part.Owners...)
		if nodesOf[part.ID] == nil {
			cover.uncovered++
		}
	}
	return cover
}

// SuitsTextNodes reports whether text nodes should answer a request. They lack the placing vectors. They
// also lack scalar indexes, which a filtered search needs unless postings leave it few rows to test.
func SuitsTextNodes(q *read.Request) bool {
	return q.Field != nil && !q.WantVector && (q.Filter == nil || q.Field.HasPostings())
}
