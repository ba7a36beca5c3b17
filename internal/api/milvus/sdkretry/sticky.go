package sdkretry

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// stickyID is a request ID that may be its call's own, or left over from an earlier call. See KeepsRequestID.
type stickyID struct {
	hash, connection uint64
	expiry, made     hlc.Timestamp // of a retry ID
}

// stickyIDOf returns the zero value unless the call has such an ID.
func stickyIDOf(ctx context.Context) (id stickyID) {
	text := RequestID(ctx)
	if text == "" || !Has(ctx, KeepsRequestID) {
		return id
	}
	id.hash = xxhash.Sum64String(text)
	if from := peerOf(ctx); from != nil {
		id.connection = xxhash.Sum64String(from.String())
	}
	if fields, ok := strings.CutPrefix(text, RequestIDPrefix); ok {
		_, times, _ := strings.Cut(fields, ":")
		expiry, made, _ := strings.Cut(times, ":")
		id.expiry, id.made = millis(expiry), millis(made)
	}
	return id
}

// StickyIDs works out, from the order of a gateway's writes, which of them a sticky request ID was meant for.
// It never has a write acknowledged without being applied. The zero value is ready.
type StickyIDs struct {
	mu      sync.Mutex                     // guards the maps
	owners  bounded.Map[uint64, uint64]    // by ID, the first request that bore it
	runs    bounded.Map[uint64, run]       // by connection
	deletes bounded.Map[stickyUse, uint64] // by request, the run in which a delete applied
	written bounded.Map[stickyUse, bool]   // by key, the rows that were written under a condition
}

// run is a connection's latest series of writes with one ID.
type run struct{ id, number uint64 }

type stickyUse struct{ id, connection, subject uint64 }

func (id stickyID) on(subject uint64) stickyUse { return stickyUse{id.hash, id.connection, subject} }

// Bind holds an identified call to its sticky retry ID, if that seems to be its own. It reports whether the call is past that ID's expiry.
func (s *StickyIDs) Bind(c *Age) (expired bool) {
	id := c.sticky
	if id.expiry == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	current, _ := s.runs.Get(id.connection)
	if current.id != id.hash {
		current = run{id.hash, current.number + 1}
	}
	s.runs.Put(id.connection, current)
	owner, owned := s.owners.Get(id.hash)
	if !owned {
		owner = c.Request
	}
	s.owners.Put(id.hash, owner)

	expired = hlc.At(c.Arrived) > id.expiry
	switch {
	case c.Takedown:
		// An ID that is left over does not come back after another, so the caller has given it again.
		if applied, found := s.deletes.Get(id.on(c.Request)); found && applied != current.number && !expired {
			c.StickyID = id.hash
		}
	case !c.OfCatalog && owner == c.Request:
		c.Sent, c.oldID = id.made, behindWallClock(id.made, c.Arrived) > 0
		return expired
	}
	return false
}

// Applied notes that a call which was given to Bind has succeeded.
func (s *StickyIDs) Applied(c *Age) {
	if c.sticky.expiry == 0 || !c.Takedown || c.StickyID != 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	current, _ := s.runs.Get(c.sticky.connection)
	s.deletes.Put(c.sticky.on(c.Request), current.number)
}

// Wrote notes that a call has written some keys under the condition in its request ID.
func (s *StickyIDs) Wrote(c *Age, keys []schema.Key) {
	if c.sticky.hash == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		s.written.Put(c.sticky.on(key.Hash()), true)
	}
}

// Spent reports whether a call's own connection has written all of some keys under the
// call's condition. None of them can meet it again, so it must be left over.
func (s *StickyIDs) Spent(c *Age, keys []schema.Key) bool {
	if c.sticky.hash == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(keys, func(key schema.Key) bool {
		_, found := s.written.Get(c.sticky.on(key.Hash()))
		return !found
	})
}
