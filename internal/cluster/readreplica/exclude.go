package readreplica

import (
	"context"
	"sort"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// A count, or a search in a neighbourhood that has just been taken down, needs the query nodes to
// apply the whole mask. A small mask goes with the request as a list of keys. A large one is only
// named: each query node fetches its keys from this node once, in pages, and remembers which rows
// they hide until they are sealed. So a read's memory does not grow with the backlog.

const (
	// keyOverheadBytes is what a key counts for, beside its text, in the two limits below.
	keyOverheadBytes = 16
	// maxListedBytes allows 4,096 integer keys, which a query node looks up in about a millisecond.
	maxListedBytes = 64 << 10
	// changedKeysPageBytes allows 65,536 integer keys.
	changedKeysPageBytes = 1 << 20
	// maxChangedKeysCalls bounds the pages that are being made at once, and so their memory.
	maxChangedKeysCalls = 256
)

// Exclusion is a mask as it stood at one moment, in the form that both sides apply. They honour
// the same deletes, so a write that is atomic on its shard stays so. The zero value hides nothing.
type Exclusion struct {
	read.Visibility                 // for the query nodes
	Through         []hlc.Timestamp // the newest change that it covers, in each shard
	Token           hlc.Timestamp   // the newest delete that it covers
	shared          *sharedMirrors
}

// Exclude returns all that a mask hides now. The caller must release it, once the query nodes have answered.
func (r *Replica) Exclude(m Mask) Exclusion { return r.exclude(m, true) }

// ExcludeThroughSnapshot is Exclude without the deletes that follow the snapshot. It is for statistics, and never for rows.
func (r *Replica) ExcludeThroughSnapshot(m Mask) Exclusion { return r.exclude(m, false) }

func (r *Replica) exclude(m Mask, laterDeletes bool) Exclusion {
	e := Exclusion{Through: make([]hlc.Timestamp, len(m.shards)), shared: &r.host.shared}
	room := maxListedBytes
	list := func(keys []schema.Key) {
		n := fitKeys(keys, &room)
		e.Exclude = append(e.Exclude, keys[:n]...)
	}
	for i, shard := range m.shards {
		changes := shard.Since(m.frontier)
		last := sort.Search(len(changes), func(j int) bool { return changes[j].Time > m.snapshot }) - 1
		if !laterDeletes {
			changes = changes[:last+1]
		}
		for j := 0; j < len(changes); j++ {
			if room < 0 { // No keys will be listed, so only the last change up to the snapshot matters.
				j = max(j, last)
			}
			c := changes[j]
			if len(c.Deletes) > 0 {
				list(c.Deletes)
				e.Through[i], e.Token = c.Time, max(e.Token, c.Time)
			}
			if c.Time <= m.snapshot {
				list(c.Rows.Keys)
				e.Through[i] = c.Time
			}
		}
	}
	if room >= 0 {
		return e
	}
	e.Exclude = nil
	for i, shard := range m.shards {
		if e.Through[i] != 0 {
			e.shared.add(shard)
			e.Masked = append(e.Masked, read.Changes{Mirror: shard.ID(), Snapshot: m.snapshot, Through: e.Through[i]})
		}
	}
	return e
}

// fitKeys takes the sizes of the first keys out of room, up to and including the one
// that makes it negative, and returns how many it took.
func fitKeys(keys []schema.Key, room *int) (n int) {
	for ; n < len(keys) && *room >= 0; n++ {
		*room -= keyOverheadBytes + len(keys[n].Str)
	}
	return n
}

// Release ends the query nodes' chance to fetch the keys.
func (e Exclusion) Release() {
	for _, c := range e.Masked {
		e.shared.remove(c.Mirror)
	}
}

// sharedMirrors are the segments that reads in progress have named to the query nodes.
type sharedMirrors struct {
	mu   sync.Mutex
	byID map[uint64]sharedMirror
}

type sharedMirror struct {
	*growing.Segment
	readers int
}

func (s *sharedMirrors) add(mirror *growing.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[uint64]sharedMirror{}
	}
	s.byID[mirror.ID()] = sharedMirror{mirror, s.byID[mirror.ID()].readers + 1}
}

func (s *sharedMirrors) remove(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.byID[id]; m.readers > 1 {
		s.byID[id] = sharedMirror{m.Segment, m.readers - 1}
	} else {
		delete(s.byID, id)
	}
}

// serve handles protocol.ChangedKeysMethod.
func (s *sharedMirrors) serve(_ context.Context, ask protocol.AskChangedKeys) (protocol.ChangedKeys, error) {
	s.mu.Lock()
	mirror := s.byID[ask.Mirror].Segment
	s.mu.Unlock()
	if mirror == nil {
		return protocol.ChangedKeys{}, failure.NotServed.Errorf("the read that named this copy of the growing segment has ended")
	}
	_, newest := mirror.Bounds()
	changes, err := mirror.Changes(ask.From.Through, newest)
	if err != nil {
		return protocol.ChangedKeys{}, err
	}
	return *pageOfKeys(changes, ask.From), nil
}

// pageOfKeys returns the first page of the keys of the changes that follow from.Through.
func pageOfKeys(changes []*growing.Change, from protocol.KeyPosition) *protocol.ChangedKeys {
	page, room := &protocol.ChangedKeys{Next: from}, changedKeysPageBytes
	for _, c := range changes {
		skip := page.Next.Skip
		for i, keys := range [][]schema.Key{c.Deletes, c.Rows.Keys} {
			rest := keys[min(skip, len(keys)):]
			skip = max(0, skip-len(keys))
			n := fitKeys(rest, &room)
			if n > 0 {
				page.Runs = append(page.Runs, protocol.KeyRun{Time: c.Time, Deleted: i == 0, Keys: rest[:n]})
				page.Next.Skip += n
			}
			if n < len(rest) {
				return page
			}
		}
		page.Next = protocol.KeyPosition{Through: c.Time}
	}
	return page
}
