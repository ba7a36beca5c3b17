package peercache

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	// keepFor covers a delta's last readers: the compactions that began before it.
	keepFor = time.Minute
	// keepBriefly covers a compaction's outputs until the seal that commits them, and the deltas that its remnant needs.
	keepBriefly = 8 * time.Second
	// keepStored is how long a file without a mark outlasts its upload. Such a one is a seal file, whose only reader comes at once.
	keepStored = time.Second
	// maxRanges bounds the calls that are served at once. More go to the store.
	maxRanges = 256
)

// Shelf is an object store that keeps in memory, and offers to other nodes, the
// newest files that it has put and whose names have its node's Mark or BriefMark, and those that are put Early.
type Shelf struct {
	blob.Store
	mark, briefMark string
	capacity        int

	mu    sync.Mutex // guards the fields below
	files map[string]*keptFile
	order []shelved // oldest first
	bytes int
}

type rangeMethod = protocol.Method[protocol.AskRange, []byte]

type keptFile struct {
	data []byte
	rate float64   // see lendingRate
	next time.Time // when another range may leave; guarded by Shelf.mu
}

type shelved struct {
	name    string
	expires time.Time
}

// NewShelf returns an index node's shelf of so many bytes, and has net serve it.
func NewShelf(store blob.Store, net *transport.Network, capacity int) *Shelf {
	return newShelf(store, net, capacity, protocol.RangeMethod)
}

// NewSealShelf is NewShelf for a stream node.
func NewSealShelf(store blob.Store, net *transport.Network, capacity int) *Shelf {
	return newShelf(store, net, capacity, protocol.SealRangeMethod)
}

func newShelf(store blob.Store, net *transport.Network, capacity int, method rangeMethod) *Shelf {
	s := &Shelf{Store: store, mark: Mark(net.Self()), briefMark: BriefMark(net.Self()), capacity: capacity, files: map[string]*keptFile{}}
	method.Serve(net, maxRanges, s.serve)
	return s
}

// Put implements blob.Store. The caller must not change data afterwards.
func (s *Shelf) Put(ctx context.Context, name string, data []byte) error {
	period, marked := keepBriefly, strings.Contains(name, s.briefMark)
	if strings.Contains(name, s.mark) {
		period, marked = keepFor, true
	}
	if offered, early := ctx.Value(earlyKey{}).(func()); early {
		s.keep(name, &keptFile{data: data, rate: lendingRate(ctx, len(data))}, period)
		offered()
		if !marked {
			defer func() { time.AfterFunc(keepStored, func() { s.forget(name) }) }()
		}
		return s.Store.Put(ctx, name, data)
	}
	if err := s.Store.Put(ctx, name, data); err != nil {
		return err
	}
	if marked {
		s.keep(name, &keptFile{data: data}, period)
	}
	return nil
}

func (s *Shelf) keep(name string, file *keptFile, period time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[name], s.order, s.bytes = file, append(s.order, shelved{name, time.Now().Add(period)}), s.bytes+len(file.data)
	for s.bytes > s.capacity {
		s.drop(0)
	}
	time.AfterFunc(period, func() { s.Expire(time.Now()) })
}

// Expire lets go of the files that are too old to be wanted.
func (s *Shelf) Expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.order) - 1; i >= 0; i-- {
		if !now.Before(s.order[i].expires) {
			s.drop(i)
		}
	}
}

func (s *Shelf) forget(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.order, func(f shelved) bool { return f.name == name }); i >= 0 {
		s.drop(i)
	}
}

func (s *Shelf) drop(i int) {
	name := s.order[i].name
	s.order = slices.Delete(s.order, i, i+1)
	if file := s.files[name]; file != nil {
		s.bytes -= len(file.data)
	}
	delete(s.files, name)
}

func (s *Shelf) serve(ctx context.Context, ask protocol.AskRange) ([]byte, error) {
	s.mu.Lock()
	file := s.files[ask.File]
	s.mu.Unlock()
	if file == nil || ask.Offset > uint64(len(file.data)) || ask.Size > uint64(len(file.data))-ask.Offset {
		return nil, failure.NotFound.Errorf("that range of %s is not kept here", ask.File)
	}
	if file.rate > 0 {
		if err := wait.Sleep(ctx, s.takeTurn(file, ask.Size)); err != nil {
			return nil, err
		}
	}
	return file.data[ask.Offset:][:ask.Size], nil
}

// takeTurn books the time that a range of a paced file takes, and returns how long it must wait for the earlier ones.
func (s *Shelf) takeTurn(file *keptFile, size uint64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	pause := max(0, file.next.Sub(now))
	file.next = now.Add(pause + time.Duration(float64(size)/file.rate*float64(time.Second)))
	return pause
}
