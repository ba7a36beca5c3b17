// Package gateway is the role that clients talk to. It changes the catalog, splits writes by shard, and keeps
// the records of challenged retries. Package serving holds its collections open, and answers its reads.
//
// Invariant: nothing here uses a mirror of the logs, so it all works whether or not the node has a read replica.
package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Gateway serves every collection. Its errors carry a failure.Code.
type Gateway struct {
	*serving.Host
	// Defaults returns the default values of a collection's fields, which only the public API can read from its definition.
	Defaults func(*catalog.Collection) (map[string]schema.Value, error)

	logReplicas int
	versions    versionHistory
	fencedMoves sync.Map           // has each catalog.Move that is fenced, though the catalog may not say so yet
	shared      singleflight.Group // see shareWork
	challenges  ChallengeTable
	demands     admission.DemandPool
	handovers   sync.Map // an *unattended by the IDs of its two collections
	takeovers   sync.Map // each *takeover that a call has left, by its takeoverKey
	guarded     sync.Map // a *guardProgress by its catalog.Taker
	history     catalog.History
	wholeBans   sync.Map // has, by a ledger's name, the fingerprint with which it last passed CheckBans
	ttlEnds     sync.Map // a collection's last ttlEnd, by its ID
	lodged      lodgedRequests

	unstoredFilterBytes atomic.Int64 // see NoteDeleteByFilter
}

// These are the types of a gateway's reads.
type (
	Query         = serving.Query
	Page          = serving.Page
	Answer        = serving.Answer
	Search        = serving.Search
	RecentDeletes = serving.RecentDeletes
)

// ErrDropped refuses a call whose collection has been dropped since the caller looked up its name.
var ErrDropped = serving.ErrDropped

// These are the pauses between looks at the catalog, and between calls to the coordinator.
const catalogPause, coordinatorPause = 5 * time.Millisecond, 100 * time.Millisecond

// New returns a gateway whose new collections get logReplicas copies of each log. The caller runs the host.
func New(host *serving.Host, logReplicas int) *Gateway {
	g := &Gateway{Host: host, logReplicas: logReplicas}
	protocol.ChallengeMethod.Serve(g.Net, maxChallengeCalls, g.challenges.serve)
	protocol.DemandMethod.Serve(g.Net, maxDemandCalls, g.poolDemand)
	protocol.SupersededMethod.Serve(g.Net, maxSupersededCalls, g.applySuperseded)
	g.State.Subscribe(func(context.Context) { g.versions.note(g.State.Catalog().Version, time.Now()) })
	return g
}

// Allows reports whether the cluster's version has reached v.
func (g *Gateway) Allows(v compat.Version) bool { return g.State.Catalog().Allows(v) }

// sharedWorkTimeout outlasts a fence and a change of the catalog.
const sharedWorkTimeout = 2 * protocol.FenceTimeout

// shareWork runs work once for all the calls that ask for the same key meanwhile. It goes on if they give up.
func (g *Gateway) shareWork(ctx context.Context, key string, work func(context.Context) error) error {
	done := g.shared.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sharedWorkTimeout)
		defer cancel()
		return nil, work(ctx)
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
