// Package peercache lets nodes read a file that has just been written from its writer's
// memory. In a bulk load every file is read twice or more within seconds, mostly in
// small ranges, and an object store would spend more on that than on keeping it.
// At other times only compaction's outputs are offered, to the query nodes that load them.
// Index nodes also pass on views and centroids to gateways, if those are many: see Upstream.
//
// Invariant: a writer offers a file only once the object store has it, and any read
// that it does not answer goes to the store. So no result depends on this package.
package peercache

import (
	"context"
	"errors"
	"fmt"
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

type freshKey struct{}

// Fresh returns a context for reading files that have only just been written, where a delay of a few seconds does no harm.
func Fresh(ctx context.Context) context.Context { return context.WithValue(ctx, freshKey{}, true) }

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
	for writer := s.writer(ctx, name); writer != "" && len(p) > 0; {
		n := min(len(p), rangeBytes)
		if err := s.ask(ctx, writer, name, p[:n], offset); err != nil {
			if errors.Is(err, failure.NotFound) {
				s.noteGone(name)
			}
			break
		}
		s.bytes.Add(float64(n))
		if p, offset = p[n:], offset+int64(n); len(p) == 0 {
			return nil
		}
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

// writer returns the node that may still have a file, or "".
func (s *Store) writer(ctx context.Context, name string) transport.Addr {
	prefix := markPrefix
	if strings.Contains(name, briefPrefix) && ctx.Value(freshKey{}) != nil {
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

func (s *Store) ask(ctx context.Context, writer transport.Addr, name string, p []byte, offset int64) error {
	return s.writers.Try(ctx, writer, rangeHedgeAfter, timeout, func(ctx context.Context) error {
		ask := protocol.AskRange{File: name, Offset: uint64(offset), Size: uint64(len(p))}
		data, err := protocol.RangeMethod.Call(ctx, s.net, writer, ask)
		if err == nil && len(data) != len(p) {
			return fmt.Errorf("%s sent %d bytes of %s, not %d", writer, len(data), name, len(p))
		}
		copy(p, data)
		return err
	})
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
