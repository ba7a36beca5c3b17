// Package peercache lets nodes read a file that has just been written from its writer's
// memory. In a bulk load every file is read twice or more within seconds, mostly in
// small ranges, and an object store would spend more on that than on keeping it.
// At other times deltas and compaction's remnants are offered briefly, to the seal jobs and query nodes that need them next.
// Index nodes also pass on views and centroids to gateways, if those are many: see Upstream.
//
// Invariant: a writer offers only the bytes that it puts, and any read that it does not answer goes to the store.
// A seal's files are offered Early, and no view names them until the store has them. So no result depends on this package.
package peercache

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	// rangeBytes is the most that one call asks for.
	rangeBytes = 4 << 20
	// A seal file is read in about sealRanges calls, so that its writer can pace it. No link is held up for long by leastRange.
	sealRanges, leastRange = 24, 64 << 10
	// These are for fanout.Tracker.Try. A writer in a bulk load has no processor time to spare, and nor has the store.
	rangeHedgeAfter, timeout = time.Second, 3 * time.Second
	// maxGone bounds the names that a reader remembers not to ask for.
	maxGone = 1 << 14
	// These are in the name of no other file.
	markPrefix, briefPrefix = "-by", "-on"
)

// Mark returns what a file's name must contain for its writer to offer it.
func Mark(writer transport.Addr) string { return mark(markPrefix, writer) }

// BriefMark is Mark for a file that is offered for only a few seconds, to readers who expect it to be Fresh.
// Any other reader goes straight to the store, and so never waits for a writer that has stalled.
func BriefMark(writer transport.Addr) string { return mark(briefPrefix, writer) }

func mark(prefix string, writer transport.Addr) string {
	return fmt.Sprintf("%s%08x", prefix, uint32(xxhash.Sum64String(string(writer))))
}

// freshKey's value is how far into a file its writer may be asked to read.
type freshKey struct{}

// Fresh returns a context for reading files that have only just been written, where a delay of a few seconds does no harm.
func Fresh(ctx context.Context) context.Context {
	return context.WithValue(ctx, freshKey{}, int64(math.MaxInt64))
}

// HeadBytes of a delta hold its directory and its changed keys, for 7,000 regions and a seal of the usual size.
const HeadBytes = 1 << 20

// FreshHeads is Fresh for the first HeadBytes of each file, which must be in the store. It saves
// the requests that a reader would make in turn, and leaves the bulk of the bytes to the store's many links.
func FreshHeads(ctx context.Context) context.Context {
	return context.WithValue(ctx, freshKey{}, int64(HeadBytes))
}

// Store is an object store whose ranges are read from their writers where possible.
type Store struct {
	blob.Store
	net     *transport.Network
	members func() []meta.Member
	bytes   prometheus.Counter
	writers fanout.Tracker

	mu   sync.Mutex // guards gone
	gone map[string]bool
}

// NewStore returns store, with a short cut to the members' Shelves.
func NewStore(store blob.Store, net *transport.Network, members func() []meta.Member, metrics prometheus.Registerer) *Store {
	return &Store{
		Store: store, net: net, members: members, gone: map[string]bool{},
		bytes: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "tidewater_blob_spared_bytes_total", Help: "Bytes read from a file's writer instead of the object store.",
		}),
	}
}

// Direct returns a store without its short cut, if it has one. That is for asking whether the object store itself has a file.
func Direct(store blob.Store) blob.Store {
	if s, ok := store.(*Store); ok {
		return s.Store
	}
	return store
}

// ReadAt implements blob.Store.
func (s *Store) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	writer, method := s.source(ctx, name, offset+int64(len(p)))
	if writer == "" || len(p) == 0 {
		return s.Store.ReadAt(ctx, name, p, offset)
	}
	fetch := func(ctx context.Context, p []byte, offset int64) error {
		return s.fetch(ctx, writer, method, name, p, offset)
	}
	step := rangeBytes
	if holderOf(ctx, name) != "" {
		step = min(max(len(p)/sealRanges, leastRange), rangeBytes)
	}
	read := inRanges(p, offset, step, func(p []byte, offset int64) error {
		return s.writers.Try(ctx, writer, rangeHedgeAfter, timeout, func(ctx context.Context) error { return fetch(ctx, p, offset) })
	})
	p, offset = p[read:], offset+int64(read)
	if len(p) == 0 {
		return nil
	}
	err := s.Store.ReadAt(ctx, name, p, offset)
	if !errors.Is(err, blob.ErrNotFound) || s.isGone(name) {
		return err
	}
	// The file may still be on its way to the store, and then a slow writer is better than none.
	read = inRanges(p, offset, step, func(p []byte, offset int64) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return fetch(ctx, p, offset)
	})
	if read < len(p) {
		return s.Store.ReadAt(ctx, name, p[read:], offset+int64(read))
	}
	return nil
}

// inRanges fills p by one call after another, and returns how many bytes came before the first that failed.
func inRanges(p []byte, offset int64, step int, call func(p []byte, offset int64) error) (read int) {
	for part := range slices.Chunk(p, step) {
		if call(part, offset+int64(read)) != nil {
			break
		}
		read += len(part)
	}
	return read
}

// source returns the node that may still have a file, for a read that goes as far as end, or "", and how to ask it.
func (s *Store) source(ctx context.Context, name string, end int64) (transport.Addr, rangeMethod) {
	if holder := holderOf(ctx, name); holder != "" && !s.isGone(name) {
		return holder, protocol.SealRangeMethod
	}
	return s.writer(ctx, name, end), protocol.RangeMethod
}

// writer returns the index node that may still have a file, or "".
func (s *Store) writer(ctx context.Context, name string, end int64) transport.Addr {
	prefix := markPrefix
	if fresh, _ := ctx.Value(freshKey{}).(int64); strings.Contains(name, briefPrefix) && end <= fresh {
		prefix = briefPrefix
	}
	if !strings.Contains(name, prefix) {
		return ""
	}
	for _, m := range s.members() {
		if m.Serves(meta.IndexRole) && strings.Contains(name, mark(prefix, m.Addr)) && !s.isGone(name) {
			return m.Addr
		}
	}
	return ""
}

func (s *Store) fetch(ctx context.Context, writer transport.Addr, method rangeMethod, name string, p []byte, offset int64) error {
	data, err := method.Call(ctx, s.net, writer, protocol.AskRange{File: name, Offset: uint64(offset), Size: uint64(len(p))})
	switch {
	case errors.Is(err, failure.NotFound):
		s.noteGone(name)
	case err == nil && len(data) != len(p):
		return fmt.Errorf("%s sent %d bytes of %s, not %d", writer, len(data), name, len(p))
	case err == nil:
		s.bytes.Add(float64(copy(p, data)))
	}
	return err
}

func (s *Store) isGone(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gone[name]
}

func (s *Store) noteGone(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.gone) == maxGone {
		clear(s.gone)
	}
	s.gone[name] = true
}
