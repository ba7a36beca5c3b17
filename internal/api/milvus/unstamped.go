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
// Told of a mismatch, that SDK drops its cache and restarts the call. Told twice, it gives up. So each client is told only until
// it is seen to have heard: the reply may be lost, and a client that has dropped its cache describes the collection again.

// goRestartTime is enough for the Go SDK to restart a call, which it does after a sleep of 200 ms.
const goRestartTime = 500 * time.Millisecond

// goRestartLoss is less than a restart has lost of its call's time, by that sleep.
const goRestartLoss = 100 * time.Millisecond

// refreshedClients remembers since when, by its own clock, a client is known to have a schema.
type refreshedClients struct {
	mu    sync.Mutex                            // guards the maps
	since bounded.Map[[2]uint64, hlc.Timestamp] // by the client, and a hash of the name and the schema's time
	// told has the clients that were told here, and whether the call had too little time left for a restart.
	told bounded.Map[[2]uint64, bool]
	// doubted has those whose seeming restart had too much time left.
	doubted bounded.Map[[2]uint64, bool]
}

// doubt reports true only once for a client, since a proxy may give every call the same time.
func (r *refreshedClients) doubt(key [2]uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, before := r.doubted.Get(key)
	r.doubted.Put(key, true)
	return !before
}

func (r *refreshedClients) noteTold(key [2]uint64, hurried bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.told.Put(key, hurried)
}

func (r *refreshedClients) wasTold(key [2]uint64) (hurried, told bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.told.Get(key)
}

// These are added to a schema's hash, to name a client's records among those of challenges.
const toldRecord, describedRecord = 1, 2

func (c *collection) schemaHash() uint64 { return codec.Mix(hashKeys(c, nil) + uint64(c.schemaTime())) }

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
	version := c.schemaHash()
	client := [2]uint64{call.Client.Key, version}
	if s.refreshed.covers(client, call.SendTime) || !s.nameHadOtherSchema(ctx, c) {
		return false
	}
	// The description and the restart may reach other gateways, so the records are kept with those of challenges.
	allowed := timeAllowed(ctx, call)
	ask := func(op protocol.ChallengeOp, record uint64) protocol.ChallengeFound {
		told := protocol.Challenge{FirstHeld: allowed}
		return s.gateway.Challenge(ctx, protocol.AskChallenge{Client: call.Client.Key, Request: version + record, Op: op, Challenge: told})
	}
	rows := c.hashKeysAndVectors(columns)
	described := ask(protocol.TakeChallenge, describedRecord)
	// A retry may have lost the reply that told it, and has the rows of its first attempt.
	if described.Found && described.Challenge.FirstSent <= call.SendTime.Time().UnixMilli() && call.Retries == 0 {
		hurried, _ := s.refreshed.wasTold(client) // Then no restart comes, and waiting for one would fail every call.
		if hurried || s.refreshed.isRestart(client, allowed, func() protocol.ChallengeFound { return ask(protocol.TakeChallenge, rows) }) {
			s.refreshed.note(client, call.SendTime)
			return false
		}
	}
	s.refreshed.noteTold(client, allowed != 0 && allowed < goRestartTime)
	ask(protocol.PutChallenge, toldRecord)
	ask(protocol.PutChallenge, rows)
	return true
}

// timeAllowed returns the time that a call had left as it was sent, or zero if its client set no limit.
func timeAllowed(ctx context.Context, call *writeCall) time.Duration {
	deadline, limited := ctx.Deadline()
	if left := deadline.Sub(call.Arrived); limited && left < maxCallTime-time.Minute {
		return left
	}
	return 0
}

// isRestart reports whether a call restarts one of those with its rows that were told of a mismatch, which take returns in turn.
// A restart keeps its call's deadline, while an application's repeat usually has a new one.
func (r *refreshedClients) isRestart(client [2]uint64, allowed time.Duration, take func() protocol.ChallengeFound) bool {
	repeats := false
	for told := take(); told.Found; told = take() {
		if had := told.Challenge.FirstHeld; had == 0 || allowed != 0 && allowed < had-goRestartLoss {
			return true
		}
		repeats = true
	}
	return repeats && !r.doubt(client)
}

// noteRefresh records that a client has described a collection, if it had been told of a mismatch.
func (s *server) noteRefresh(ctx context.Context, c *collection) {
	if !sdkretry.Has(ctx, sdkretry.UnstampedRows) || !s.nameHadOtherSchema(ctx, c) {
		return
	}
	client, sent := sdkretry.Sender(ctx)
	version := c.schemaHash()
	_, told := s.refreshed.wasTold([2]uint64{client, version})
	if told || s.gateway.Challenge(ctx, protocol.AskChallenge{Client: client, Request: version + toldRecord, Op: protocol.TakeChallenge}).Found {
		record := protocol.Challenge{Shared: true, FirstSent: sent}
		s.gateway.Challenge(ctx, protocol.AskChallenge{Client: client, Request: version + describedRecord, Op: protocol.PutChallenge, Challenge: record})
	}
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
// If no vector places the rows, the fields that every row must have stand in for it.
func (c *collection) hashKeysAndVectors(columns []*schemapb.FieldData) (hash uint64) {
	identifies := func(f *field) bool {
		return f == c.key || f == c.vector || c.vector == nil && !f.Nullable && !f.dynamic() && f.fallback.Null()
	}
	for _, d := range columns {
		if f := c.field(d.FieldName); f != nil && identifies(f) {
			encoded, _ := proto.Marshal(&schemapb.FieldData{Field: d.Field}) // It has just been decoded.
			hash += xxhash.Sum64(encoded)
		}
	}
	return hash
}
