package peercache

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	// keepFor covers a delta's last readers: the compactions that began before it.
	keepFor = time.Minute
	// keepBriefly covers the loading of a compaction's outputs.
	keepBriefly = 5 * time.Second
	// maxRanges bounds the calls that are served at once. More go to the store.
	maxRanges = 256
)

// Shelf is an object store that keeps in memory, and offers to other nodes, the
// newest files that it has put and whose names have its node's Mark or BriefMark.
type Shelf struct {
	blob.Store
	mark, briefMark string
	capacity        int

	mu    sync.Mutex // guards the fields below
	files map[string][]byte
	order []shelved // oldest first
	bytes int
}

type shelved struct {
	name    string
	expires time.Time
}

// NewShelf returns a shelf of so many bytes, and has net serve it.
func NewShelf(store blob.Store, net *transport.Network, capacity int) *Shelf {
	s := &Shelf{Store: store, mark: Mark(net.Self()), briefMark: BriefMark(net.Self()), capacity: capacity, files: map[string][]byte{}}
	protocol.RangeMethod.Serve(net, maxRanges, s.serve)
	return s
}

// Put implements blob.Store. The caller must not change data afterwards.
func (s *Shelf) Put(ctx context.Context, name string, data []byte) error {
	keep := keepFor
	if strings.Contains(name, s.briefMark) {
		keep = keepBriefly
	} else if !strings.Contains(name, s.mark) {
		return s.Store.Put(ctx, name, data)
	}
	if err := s.Store.Put(ctx, name, data); err != nil {
		return err
	}
	s.Expire(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[name], s.order, s.bytes = data, append(s.order, shelved{name, time.Now().Add(keep)}), s.bytes+len(data)
	for s.bytes > s.capacity {
		s.drop(0)
	}
	return nil
}

// Expire lets go of the files that are too old to be wanted.
func (s *Shelf) Expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.order) - 1; i >= 0; i-- {
		if now.After(s.order[i].expires) {
			s.drop(i)
		}
	}
}

func (s *Shelf) drop(i int) {
	name := s.order[i].name
	s.order, s.bytes = slices.Delete(s.order, i, i+1), s.bytes-len(s.files[name])
	delete(s.files, name)
}

func (s *Shelf) serve(_ context.Context, ask protocol.AskRange) ([]byte, error) {
	s.mu.Lock()
	data, ok := s.files[ask.File]
	s.mu.Unlock()
	if size := uint64(len(data)); !ok || ask.Offset > size || ask.Size > size-ask.Offset {
		return nil, failure.NotFound.Errorf("that range of %s is not kept here", ask.File)
	}
	return data[ask.Offset:][:ask.Size], nil
}
