package keydir

import (
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// sourcePatience is how long a region's source may fail before another owner takes
// its place. That one must be read from the start, so a hiccup is better waited out.
const sourcePatience = time.Second

// track is how far one region has been read.
type track struct {
	source   transport.Addr
	bookmark protocol.Bookmark
	slot     slot          // if bookmark has a Copy
	through  hlc.Timestamp // the last frontier at which that copy was read to its end
	failing  time.Time     // when source began to fail, or zero
}

// errand is a question for one query node.
type errand struct {
	to  transport.Addr
	ask protocol.AskKeys
}

// plan forgets the regions that v lacks, and returns what to ask about those that
// are behind it. The views given must be published ones, and never go backward.
func (d *directory) plan(v *view.View, now time.Time) (errands []errand) {
	d.forget(v)
	var current, fresh []*track // a region's few new rows must not wait for the whole of another
	for i := range v.Regions {
		switch t := d.track(&v.Regions[i], now); t.through {
		case v.Frontier:
		case 0:
			fresh = append(fresh, t)
		default:
			current = append(current, t)
		}
	}
	bySource := map[transport.Addr][]protocol.Bookmark{}
	for _, t := range append(current, fresh...) {
		bySource[t.source] = append(bySource[t.source], t.bookmark)
	}
	for _, to := range slices.Sorted(maps.Keys(bySource)) {
		errands = append(errands, errand{to, protocol.AskKeys{
			Collection: v.Collection, Stamp: v.Stamp, Partitions: d.table.partitions, From: bySource[to],
		}})
	}
	return errands
}

func (d *directory) forget(v *view.View) {
	var gone []view.RegionID
	for id := range d.tracks {
		if v.Region(id) == nil || v.Reverted != d.reverted { // One frontier may now stand for other rows in a region.
			gone = append(gone, id)
		}
	}
	slices.Sort(gone)
	d.reverted = v.Reverted
	for _, id := range gone {
		d.restart(d.tracks[id], v)
		delete(d.tracks, id)
	}
}

// track returns a region's track, with a source that is worth asking.
func (d *directory) track(r *view.Region, now time.Time) *track {
	t := d.tracks[r.ID]
	if t == nil {
		t = &track{bookmark: protocol.Bookmark{Region: r.ID}}
		d.tracks[r.ID] = t
	}
	i := slices.Index(r.Owners, t.source)
	if i < 0 || !t.failing.IsZero() && (t.bookmark.Copy == 0 || now.Sub(t.failing) >= sourcePatience) {
		t.source, t.failing = r.Owners[(i+1)%len(r.Owners)], time.Time{}
	}
	return t
}

// restart gives up what has been read of a region. Editions before v may still need it.
func (d *directory) restart(t *track, v *view.View) {
	if t.bookmark.Copy != 0 {
		d.slots.retire(t.slot, v.Number)
	}
	t.bookmark, t.through = protocol.Bookmark{Region: t.bookmark.Region}, 0
}

// learn takes the reply to an errand for v, which is empty if there was none. It
// reports whether that brought the directory any nearer.
func (d *directory) learn(v *view.View, e errand, reply protocol.Keys, now time.Time) (progress bool) {
	left := reply.Regions
	for _, asked := range e.ask.From {
		t := d.tracks[asked.Region]
		if len(left) == 0 || left[0].Region != asked.Region {
			if t.failing.IsZero() {
				t.failing = now
			}
			continue
		}
		t.failing = time.Time{}
		progress, left = d.advance(t, v, left[0]) || progress, left[1:]
	}
	return progress
}

func (d *directory) advance(t *track, v *view.View, keys protocol.RegionKeys) bool {
	if keys.Copy != t.bookmark.Copy {
		if d.restart(t, v); !d.takeSlot(t) {
			return false
		}
	}
	d.add(keys.Hashes, t.slot)
	if t.bookmark = keys.Bookmark; keys.Done {
		t.through = v.Frontier
	}
	return true
}
