package sealed

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// A large backlog is sealed over many views. So that each need not fetch and look up all that remains, a snapshot
// inherits the masks of the one before. They are still right about the rows that both have. The
// rows that are new are tested against the unsealed keys, which a mask keeps for that purpose.

// maxKeptKeyBytes bounds the keys that one snapshot's masks keep, at 12 to 25 million integers.
// A mask that would exceed it is not inherited.
const maxKeptKeyBytes = 128 << 20

// keptPage is an encoded protocol.ChangedKeys, and the time of its last run.
type keptPage struct {
	encoded []byte
	last    hlc.Timestamp
}

// inheritance is a mask of an earlier snapshot. It is immutable.
type inheritance struct {
	parts []part // of that snapshot; their regions may have been closed
	runs  []staleRows
	pages []keptPage // every key from the heir's frontier to next, and perhaps some earlier ones
	next  protocol.KeyPosition
}

// inheritMasks returns the masks with which a snapshot at a frontier starts. It leaves the work to the first read that needs each.
func (s *Snapshot) inheritMasks(frontier hlc.Timestamp) *masks {
	heirs := &masks{byMirror: map[uint64]*mask{}}
	if s == nil || s.frontier > frontier {
		return heirs
	}
	s.masks.mu.Lock()
	defer s.masks.mu.Unlock()
	for mirror, m := range s.masks.byMirror {
		from := inheritance{s.parts, m.runs, m.pages, m.next}
		if m.inherited != nil {
			from = *m.inherited
		}
		if m.lacksPages || from.next.Through <= frontier || time.Since(m.used) > maskIdleTime {
			continue
		}
		from.pages = slices.DeleteFunc(slices.Clone(from.pages), func(p keptPage) bool { return p.last <= frontier })
		for _, p := range from.pages {
			heirs.keptBytes += cap(p.encoded)
		}
		heir := newMask(frontier)
		heir.inherited, heir.used = &from, m.used
		heirs.byMirror[mirror] = heir
	}
	return heirs
}

func encodePage(page *protocol.ChangedKeys) keptPage {
	kept := keptPage{encoded: slices.Clone(codec.Marshal(page))}
	for _, run := range page.Runs {
		kept.last = max(kept.last, run.Time)
	}
	return kept
}

// keep adds a page to m, if there is room. The caller holds all.mu.
func (all *masks) keep(m *mask, page keptPage) {
	if !m.lacksPages && all.keptBytes+cap(page.encoded) <= maxKeptKeyBytes {
		m.pages = append(m.pages, page)
		all.keptBytes += cap(page.encoded)
		return
	}
	for _, p := range m.pages {
		all.keptBytes -= cap(p.encoded)
	}
	m.pages, m.lacksPages = nil, true
}

// inheritedRuns returns what findStale would for all the keys of an inheritance.
func (s *Snapshot) inheritedRuns(m *mask, from *inheritance) (stale []staleRows, err error) {
	wasLive := make(map[*Region]bitmap, len(from.parts))
	for _, p := range from.parts {
		wasLive[p.region] = p.live
	}
	var shared []*part // A new region may have the slot of one that has been closed.
	for i, p := range s.parts {
		if wasLive[p.region] != nil {
			shared = setSlot(shared, p.region.slot, &s.parts[i])
		}
	}
	for _, run := range from.runs {
		var rows []place
		for _, at := range run.rows {
			if p := inSlot(shared, at.slot()); p != nil && p.live.has(at.row()) && m.note(p, at.row(), run.deleted) {
				rows = append(rows, at)
			}
		}
		if len(rows) > 0 {
			stale = append(stale, staleRows{run.time, run.deleted, rows})
		}
	}

	added := s.keysAddedSince(wasLive)
	if added == nil {
		return stale, nil
	}
	for _, kept := range from.pages {
		var page protocol.ChangedKeys
		if err := codec.Unmarshal(kept.encoded, &page); err != nil {
			return nil, err
		}
		runs := slices.DeleteFunc(page.Runs, func(run protocol.KeyRun) bool { return run.Time <= s.frontier })
		for i := range runs {
			runs[i].Keys = slices.DeleteFunc(runs[i].Keys, func(key schema.Key) bool { return !added.MayHave(key.SeededHash()) })
		}
		stale = append(stale, s.findStale(m, runs)...)
	}
	return stale, nil
}

// keysAddedSince returns a filter of the keys of the live rows that were not live before, or nil if there are none.
func (s *Snapshot) keysAddedSince(wasLive map[*Region]bitmap) segment.KeyFilter {
	added, count := make([]bitmap, len(s.parts)), 0
	for i, p := range s.parts {
		before := wasLive[p.region]
		added[i] = slices.Clone(p.live)
		for word := range min(len(before), len(p.live)) {
			added[i][word] &^= before[word]
		}
		count += added[i].count()
	}
	if count == 0 {
		return nil
	}
	keys := segment.NewKeyFilter(count)
	for i, p := range s.parts {
		for row := range added[i].all() {
			keys.Add(p.columns.key(row).SeededHash())
		}
	}
	return keys
}
