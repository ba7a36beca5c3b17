package growing

import (
	"maps"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// retagged remembers the cells found for rows whose own tags had gone stale, so
// that a row is routed once for each rewrite of its region and not once a view.
// Otherwise the longer the backlog, the more each view costs a gateway, just
// when views are what would shorten it.
type retagged struct {
	mu     sync.Mutex                     // guards the map; its values are immutable
	latest map[hlc.Timestamp][]schema.Tag // by the change's time
}

// tags returns the cell of each of a change's rows. The caller must not modify them.
func (r *retagged) tags(c *Change, tagger Tagger) []schema.Tag {
	r.mu.Lock()
	tags, ok := r.latest[c.Time]
	r.mu.Unlock()
	if !ok {
		if tags = c.Tags; tags == nil {
			tags = make([]schema.Tag, c.Rows.Len())
		}
	}
	moved := false
	for i := range tags {
		if cell := tagger.Retag(tags[i], c.Rows.Row(i).Vector); cell != tags[i] {
			if !moved {
				tags, moved = slices.Clone(tags), true
			}
			tags[i] = cell
		}
	}
	if lacksCells(tagger) {
		return tags
	}
	if moved {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.latest == nil {
			r.latest = map[hlc.Timestamp][]schema.Tag{}
		}
		r.latest[c.Time] = tags
	}
	return tags
}

func lacksCells(tagger Tagger) bool {
	partial, ok := tagger.(PartialTagger)
	return ok && partial.LacksCells()
}

// forget drops the changes at or below a frontier.
func (r *retagged) forget(frontier hlc.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.latest, func(t hlc.Timestamp, _ []schema.Tag) bool { return t <= frontier })
}
