package archive

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// These are about the memory that a change of a page takes beside its row, and that a key of an open segment does.
const changeBytes, keyBytes = 160, 32

// source is an open segment, and the rows that a page takes from it. Those are consecutive.
type source struct {
	*segment.Log
	firstRow int
	changes  []int // the place of each row in the page
}

// event is one shard's write.
type event struct {
	*segment.Event
	source   *source
	firstRow int
}

func (e event) size() int { return len(e.Deletes) + len(e.Bans) + len(e.Written) }

// merger makes one page.
type merger struct {
	from                 Position
	maxChanges, maxBytes int
	extraRowBytes        int

	page          Page
	bytes, memory int
}

// merge fills the page, apart from the contents of its rows, and reports whether it has taken all that the sources have.
func (m *merger) merge(sources []source) (exhausted bool) {
	var at Position
	for _, e := range m.inOrder(sources) {
		if e.Time != at.Time {
			at = Position{Time: e.Time}
		}
		first := 0
		if e.Time == m.from.Time {
			first = min(max(m.from.Skip-at.Skip, 0), e.size())
		}
		at.Skip += first
		var deleted map[ban.Digest]schema.Key
		if len(e.Bans) > 0 {
			deleted = byDigest(e.Deletes)
		}
		for i := first; i < e.size(); i++ {
			if len(m.page.Changes) >= m.maxChanges || m.bytes >= m.maxBytes {
				m.page.Next = at
				return false
			}
			at.Skip++
			m.add(e, i, at, deleted)
		}
	}
	return true
}

func byDigest(keys []schema.Key) map[ban.Digest]schema.Key {
	found := make(map[ban.Digest]schema.Key, len(keys))
	for _, key := range keys {
		found[ban.DigestOf(key)] = key
	}
	return found
}

// inOrder returns the events from the page's time on. Those of one time are in the order of their sources.
func (m *merger) inOrder(sources []source) (events []event) {
	for i := range sources {
		s, rows := &sources[i], 0
		for j := range s.Events {
			e := event{&s.Events[j], s, rows}
			if e.Time >= m.from.Time {
				events = append(events, e)
			}
			rows += len(e.Written)
			m.memory += keyBytes * e.size()
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
	return events
}

// add appends an event's i-th change to the page.
func (m *merger) add(e event, i int, next Position, deleted map[ban.Digest]schema.Key) {
	c, bytes := Change{Time: e.Time, Next: next, HasKey: true}, 0
	switch row := i - len(e.Deletes) - len(e.Bans); {
	case i < len(e.Deletes):
		c.Op, c.Row.Key, c.Cause = Delete, e.Deletes[i], e.Cause
		c.Banned = len(e.Bans) > 0 && !e.Bans[0].Lifted
	case row < 0:
		c.Op, c.Record = Ban, &e.Bans[i-len(e.Deletes)]
		c.Row.Key, c.HasKey = deleted[c.Record.Key]
		if !c.HasKey {
			c.Row.Key, c.HasKey = c.Record.Key.IntKey()
		}
	default:
		c.Op, c.Row.Key, bytes = Upsert, e.Written[row], e.source.RowBytes(e.firstRow+row)+m.extraRowBytes
		if len(e.source.changes) == 0 {
			e.source.firstRow = e.firstRow + row
		}
		e.source.changes = append(e.source.changes, len(m.page.Changes))
	}
	bytes += len(c.Row.Key.Str)
	m.page.Changes, m.bytes, m.memory = append(m.page.Changes, c), m.bytes+bytes, m.memory+2*bytes+changeBytes
}

// fetchRows completes the page's upserts.
func (m *merger) fetchRows(ctx context.Context, sources []source) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, s := range sources {
		reads.Go(func() error {
			rows, err := s.Rows(ctx, s.firstRow, s.firstRow+len(s.changes))
			for i, row := range rows {
				whole := &m.page.Changes[s.changes[i]].Row
				whole.Vector, whole.Attrs = row.Vector, row.Attrs
			}
			return err
		})
	}
	return reads.Wait()
}
