package sealed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// LacksChanges is the error of a read that names changes which its snapshot has not been told of.
// The read can be tried again once Snapshot.Learn has fetched each of them.
type LacksChanges struct{ Changes []read.Changes }

func (*LacksChanges) Error() string { return "the read needs unsealed changes from its gateway" }

// maskIdleTime is how long a snapshot keeps the mask of a mirror that no read names, as when its gateway has restarted.
const maskIdleTime = time.Minute

// masks remembers which of a snapshot's rows are stale by the changes in each gateway's mirrors,
// so that a large backlog is sent and looked up once, and not once for each read.
// It takes eight bytes for the first write of a row that the snapshot has, and as many for its first delete.
type masks struct {
	mu        sync.Mutex // guards the fields below, and those of each mask
	byMirror  map[uint64]*mask
	keptBytes int // in their pages, inherited ones included
}

type mask struct {
	learning chan struct{} // is full while some read fetches more
	used     time.Time
	next     protocol.KeyPosition
	runs     []staleRows // only appended to
	// changed and deleted hold the rows that are in any run, and in any run of deletes. Only the read
	// whose turn it is to learn uses them.
	changed, deleted map[slot]bitmap

	inherited  *inheritance // until a read has learnt from it
	pages      []keptPage   // the keys up to next, unless lacksPages
	lacksPages bool
}

func newMask(frontier hlc.Timestamp) *mask {
	return &mask{
		learning: make(chan struct{}, 1), next: protocol.KeyPosition{Through: frontier},
		changed: map[slot]bitmap{}, deleted: map[slot]bitmap{},
	}
}

// note records a change of a row, and reports whether it can hide the row from a read that the earlier ones do not.
func (m *mask) note(p *part, row uint32, deleted bool) (matters bool) {
	add := func(rows map[slot]bitmap) (added bool) {
		b := rows[p.region.slot]
		if b == nil {
			b = b.copyFor(p.columns.rows)
			rows[p.region.slot] = b
		}
		added = !b.has(row)
		b.add(row)
		return added
	}
	matters = add(m.changed)
	return deleted && add(m.deleted) || matters
}

// staleRows are the rows whose keys are in one protocol.KeyRun.
type staleRows struct {
	time    hlc.Timestamp
	deleted bool
	rows    []place
}

// mask returns a mirror's mask, and a copy of it as it is now.
func (s *Snapshot) mask(mirror uint64) (*mask, mask) {
	s.masks.mu.Lock()
	defer s.masks.mu.Unlock()
	m := s.masks.byMirror[mirror]
	if m == nil {
		maps.DeleteFunc(s.masks.byMirror, func(_ uint64, m *mask) bool { return time.Since(m.used) > maskIdleTime })
		m = newMask(s.frontier)
		s.masks.byMirror[mirror] = m
	}
	m.used = time.Now()
	return m, *m
}

// Learn fetches pages of a mirror's keys until the snapshot knows of the changes. Reads that need
// the same mirror take turns, and each begins where the last one stopped.
func (s *Snapshot) Learn(ctx context.Context, c read.Changes, fetch func(protocol.AskChangedKeys) (protocol.ChangedKeys, error)) error {
	m, _ := s.mask(c.Mirror)
	select {
	case m.learning <- struct{}{}:
		defer func() { <-m.learning }()
	case <-ctx.Done():
		return ctx.Err()
	}
	kept := true
	defer func() {
		if !kept { // A panic has lost some runs, whose rows must not be taken for hidden.
			clear(m.changed)
			clear(m.deleted)
		}
	}()
	if from := m.inherited; from != nil {
		var runs []staleRows
		kept = false
		err := cpu.Run(cpu.LongRead, func() (err error) {
			runs, err = s.inheritedRuns(m, from)
			return err
		})
		if err != nil {
			return err
		}
		s.masks.mu.Lock()
		m.runs, m.pages, m.next, m.inherited = runs, slices.Clip(from.pages), from.next, nil
		s.masks.mu.Unlock()
		kept = true
	}
	var fetched protocol.ChangedKeys
	var fetching panics.Group
	defer func() { _ = fetching.Wait() }()
	fetchFrom := func(from protocol.KeyPosition) {
		if from.Through < c.Through {
			fetching.Go(func() (err error) {
				fetched, err = fetch(protocol.AskChangedKeys{Mirror: c.Mirror, From: from})
				return err
			})
		}
	}
	fetchFrom(m.next)
	for m.next.Through < c.Through { // Only the read whose turn it is changes m.next.
		err := fetching.Wait()
		if err != nil {
			return err
		}
		page := fetched
		if page.Next == m.next {
			return failure.NotServed.Errorf("the gateway has no change after %v, though its read named %v", m.next.Through, c.Through)
		}
		fetchFrom(page.Next) // while this page is looked up
		var runs []staleRows
		var encoded keptPage
		kept = false
		err = cpu.Run(cpu.LongRead, func() error {
			runs, encoded = s.findStale(m, page.Runs), encodePage(&page)
			return nil
		})
		if err != nil {
			return err
		}
		s.masks.mu.Lock()
		m.runs, m.next, m.used = append(m.runs, runs...), page.Next, time.Now()
		s.masks.keep(m, encoded)
		s.masks.mu.Unlock()
		kept = true
	}
	return nil
}

// findStale returns the live rows that have the keys of each run, less those that m already hides
// as well. It leaves out the runs that have none.
func (s *Snapshot) findStale(m *mask, runs []protocol.KeyRun) (stale []staleRows) {
	var bySlot []*part
	for i := range s.parts {
		bySlot = setSlot(bySlot, s.parts[i].region.slot, &s.parts[i])
	}
	var places []place
	for _, run := range runs {
		var rows []place
		for keys := range slices.Chunk(run.Keys, keysAhead) {
			s.shelf.keys.expect(len(keys), func(i int) schema.Key { return keys[i] })
			for _, key := range keys {
				places = s.shelf.keys.find(key, places[:0])
				for _, at := range places {
					if p := inSlot(bySlot, at.slot()); p != nil && p.holds(at.row(), key) && m.note(p, at.row(), run.Deleted) {
						rows = append(rows, at)
					}
				}
			}
		}
		if len(rows) > 0 {
			stale = append(stale, staleRows{run.Time, run.Deleted, rows})
		}
	}
	return stale
}

// excludeMasked hides the rows that are stale by the changes which the request names.
func (r *Reader) excludeMasked() error {
	var lacking []read.Changes
	known := make([][]staleRows, len(r.q.Masked))
	for i, c := range r.q.Masked {
		_, m := r.snapshot.mask(c.Mirror)
		known[i] = m.runs
		if m.next.Through < c.Through {
			lacking = append(lacking, c)
		}
	}
	if lacking != nil {
		return &LacksChanges{lacking}
	}
	for i, c := range r.q.Masked {
		for _, run := range known[i] {
			if run.time > c.Through || run.time > c.Snapshot && !run.deleted {
				continue
			}
			for _, at := range run.rows {
				if s := inSlot(r.bySlot, at.slot()); s != nil && s.visible.has(at.row()) {
					s.hide(at.row())
				}
			}
		}
	}
	return nil
}
