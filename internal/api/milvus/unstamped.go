package milvus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Rows that do not say which schema they were made for may lack a column only because their SDK's cached schema does.
// Told of a mismatch, that SDK drops its cache and restarts the call. Told twice, it gives up. So each client is told once for each schema.

// goRestartTime is enough for the Go SDK to restart a call, which it does after a sleep of 200 ms.
const goRestartTime = 500 * time.Millisecond

// refreshedClients remembers since when, by its own clock, a client is known to have a schema.
type refreshedClients struct {
	mu    sync.Mutex                            // guards since
	since bounded.Map[[2]uint64, hlc.Timestamp] // by the client, and a hash of the name and the schema's time
}

func (r *refreshedClients) note(key [2]uint64, sent hlc.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since.Put(key, sent)
}

func (r *refreshedClients) covers(key [2]uint64, sent hlc.Timestamp) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	since, found := r.since.Get(key)
	return found && since <= sent
}

// requireRefresh reports whether a call with no schema time must be told of a mismatch, and if so prepares to recognise its restart.
func (s *server) requireRefresh(ctx context.Context, c *collection, call *writeCall, columns []*schemapb.FieldData) bool {
	if !sdkretry.Has(ctx, sdkretry.UnstampedRows) || !c.lacksColumn(columns) {
		return false
	}
	version := codec.Mix(hashKeys(c, nil) + uint64(c.schemaTime()))
	client := [2]uint64{call.Client.Key, version}
	if s.refreshed.covers(client, call.SendTime) || !s.nameHadOtherSchema(ctx, c) {
		return false
	}
	// The restart may reach another gateway, so its record is kept with those of challenges.
	ask := protocol.AskChallenge{Client: call.Client.Key, Request: version + c.hashKeysAndVectors(columns), Op: protocol.TakeChallenge}
	if call.Retries == 0 && s.gateway.Challenge(ctx, ask).Found { // A retry may have lost the reply that told it.
		s.refreshed.note(client, call.SendTime)
		return false
	}
	ask.Op = protocol.PutChallenge
	s.gateway.Challenge(ctx, ask)
	if deadline, ok := ctx.Deadline(); ok && deadline.Sub(call.Arrived) < goRestartTime {
		s.refreshed.note(client, call.SendTime+1) // Otherwise every call with such a timeout would fail.
	}
	return true
}

// lacksColumn reports whether a request leaves out a field for which its caller may have given values.
func (c *collection) lacksColumn(columns []*schemapb.FieldData) bool {
	return slices.ContainsFunc(c.fields, func(f field) bool {
		holds := func(d *schemapb.FieldData) bool { return d.FieldName == f.Name || d.IsDynamic && f.dynamic() }
		return (f.Name != c.key.Name || !c.Schema.AutoID) && !slices.ContainsFunc(columns, holds)
	})
}

func (s *server) nameHadOtherSchema(ctx context.Context, c *collection) bool {
	all := s.gateway.Catalog(ctx)
	return c.declared.Version > 0 || c.Naming.NamedIn != 0 || c.hasPredecessors() || all.ForgottenDrops != 0 || len(all.DropsOf(c.fullName)) > 0
}

// hashKeysAndVectors hashes the columns that a restart leaves as they are, in any order.
func (c *collection) hashKeysAndVectors(columns []*schemapb.FieldData) (hash uint64) {
	for _, d := range columns {
		if d.FieldName == c.key.Name || d.FieldName == c.vector.Name {
			encoded, _ := proto.Marshal(&schemapb.FieldData{Field: d.Field}) // It has just been decoded.
			hash += xxhash.Sum64(encoded)
		}
	}
	return hash
}
