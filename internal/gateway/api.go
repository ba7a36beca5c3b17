// Package gateway is the role that clients talk to.
package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/view"
)

// Gateway serves every collection. Its errors carry a failure.Code.
type Gateway struct{}

// Query is one call's questions, all answered at one snapshot.
type Query struct {
	Freshness snapshot.Freshness
	Recall    float32 // 0 means the default
	Requests  []read.Request
}

// Answer holds a result for each request of a Query.
type Answer struct {
	Results  []read.Result
	Snapshot hlc.Timestamp
	// Token is what a session must remember: Snapshot, or the time of a later
	// delete that the answer honours.
	Token hlc.Timestamp
}

// Mutation is one call's write, which may span shards. Its rows must be valid.
type Mutation struct {
	Deletes []schema.Key
	Rows    schema.Rows
	Retry   snapshot.Retry
}

// Collection returns the definition of a collection, from memory if it can.
func (g *Gateway) Collection(ctx context.Context, name string) (*catalog.Collection, error) {
	return nil, nil
}

// Catalog returns the newest catalog, or the last one seen if the object store is down.
func (g *Gateway) Catalog(ctx context.Context) *catalog.Catalog { return nil }

// Create adds a collection with def's name, schema and notes. Zero shards means the default.
func (g *Gateway) Create(ctx context.Context, def catalog.Collection, shards int) error { return nil }

// Alter applies edit to a copy of the newest definition, perhaps more than once.
// It may change the metric and the notes.
func (g *Gateway) Alter(ctx context.Context, name string, edit func(*catalog.Collection) error) error {
	return nil
}

// Drop removes a collection and everything in it.
func (g *Gateway) Drop(ctx context.Context, name string) error { return nil }

// Write applies m and returns its timestamp, the highest if it spans shards.
func (g *Gateway) Write(ctx context.Context, id catalog.ID, m Mutation) (hlc.Timestamp, error) {
	return 0, nil
}

// Read answers q.
func (g *Gateway) Read(ctx context.Context, id catalog.ID, q Query) (Answer, error) {
	return Answer{}, nil
}

// Now returns a timestamp at or after every write acknowledged so far.
func (g *Gateway) Now(ctx context.Context, id catalog.ID) (hlc.Timestamp, error) { return 0, nil }

// Upkeep asks the coordinator to seal or compact, and reports how far it has got.
func (g *Gateway) Upkeep(ctx context.Context, request protocol.Upkeep) (protocol.UpkeepState, error) {
	return protocol.UpkeepState{}, nil
}

// View returns the newest view of a collection that this gateway has seen.
func (g *Gateway) View(ctx context.Context, id catalog.ID) (*view.View, error) { return nil, nil }
