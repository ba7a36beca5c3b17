package gateway

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// mask hides the rows that a read at one snapshot over one frontier must not
// return: sealed rows whose keys changed in between, and any row deleted since.
type mask struct {
	shards             []*growing.Segment
	frontier, snapshot hlc.Timestamp
	// token is the snapshot, or the latest delete after it that hid a row.
	token hlc.Timestamp
}

func newMask(v *heldView, at shardclient.Snapshot) mask {
	// A view that has overtaken the snapshot is a fresher snapshot by itself.
	return mask{shards: at.Shards, frontier: v.Frontier, snapshot: max(at.Time, v.Frontier)}
}

func (m *mask) fate(key schema.Key) growing.Fate {
	return m.shards[key.Shard(len(m.shards))].Fate(key, m.frontier, m.snapshot)
}

func (m *mask) hides(key schema.Key, sealed bool) bool {
	fate := m.fate(key)
	m.token = max(m.token, fate.Takedown)
	return fate.Takedown != 0 || sealed && fate.Changed
}

// intact returns an error unless the feeds have held everything above the
// frontier all along. Floors only rise, so one check after the last use will do.
func (m *mask) intact() error {
	for _, shard := range m.shards {
		if floor, _ := shard.Bounds(); floor > m.frontier {
			return errViewTooOld
		}
	}
	return nil
}

// findings are the results of one round of asking both sides.
type findings struct {
	sealed sealedAnswer
	grown  []read.Result
	asked  int // the limit that each result was given
}

func (f *findings) count() (n int64) {
	for _, result := range slices.Concat(f.sealed.results, f.grown) {
		n += result.Count
	}
	return n
}

// reach returns the distance beyond which no row can be merged, because some
// sealed result was cut short there.
func (f *findings) reach() float32 {
	reach := float32(math.Inf(1))
	for _, result := range f.sealed.results {
		if n := len(result.Hits); n > 0 && n == f.asked {
			reach = min(reach, result.Hits[n-1].Reach())
		}
	}
	return reach
}

// takeNearest is one step of a k-way merge. It removes the nearest hit from some sorted lists, and
// returns it with the position of its list. That is -1 if they are all empty.
func takeNearest(lists [][]read.Hit) (hit read.Hit, from int) {
	from = -1
	for i, list := range lists {
		if len(list) > 0 && (from < 0 || read.Compare(list[0], lists[from][0]) < 0) {
			from = i
		}
	}
	if from >= 0 {
		hit, lists[from] = lists[from][0], lists[from][1:]
	}
	return hit, from
}

// merged is the best rows of a round.
type merged struct {
	hits []read.Hit
	// complete is false if the mask took so much of some result that a row
	// beyond its end might belong in hits.
	complete bool
	// duplicates counts the rows found twice, which only a bug can cause.
	duplicates int
}

// merge returns the best limit rows that the mask lets through. It looks up only
// the rows that it would otherwise return.
func (f *findings) merge(limit int, m *mask) merged {
	lists := make([][]read.Hit, 0, 16)
	for _, result := range f.sealed.results {
		lists = append(lists, result.Hits)
	}
	for _, result := range f.grown {
		lists = append(lists, result.Hits)
	}
	read.ScoreCopiesAlike(lists...)
	out := merged{hits: make([]read.Hit, 0, min(limit, 128)), complete: true}
	taken := append(make([]int, 0, 16), make([]int, len(lists))...)
	seen := make(map[schema.Key]struct{}, min(limit, 128))
	for len(out.hits) < limit {
		if slices.Contains(taken, f.asked) {
			out.complete = false
			break
		}
		hit, from := takeNearest(lists)
		if from < 0 {
			break
		}
		taken[from]++
		if m.hides(hit.Key, from < len(f.sealed.results)) {
			continue
		}
		if _, twice := seen[hit.Key]; twice {
			out.duplicates++
			continue
		}
		seen[hit.Key] = struct{}{}
		out.hits = append(out.hits, hit)
	}
	return out
}
