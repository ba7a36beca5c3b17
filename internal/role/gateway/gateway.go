// Package gateway is the role that clients talk to. It changes the catalog, splits writes by shard, and keeps
// the records of challenged retries. Package serving holds its collections open, and answers its reads.
//
// Invariant: nothing here uses a mirror of the logs, so it all works whether or not the node has a read replica.
package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
)

// Gateway serves every collection. Its errors carry a failure.Code.
type Gateway struct {
	*serving.Host

	logReplicas int
	versions    versionHistory
	challenges  ChallengeTable
	lodged      lodgedRequests

	unstoredFilterBytes atomic.Int64 // see NoteDeleteByFilter
}

// These are the types of a gateway's reads.
type (
	Query         = serving.Query
	Page          = serving.Page
	Answer        = serving.Answer
	RecentDeletes = serving.RecentDeletes
)

// ErrDropped refuses a call whose collection has been dropped since the caller looked up its name.
var ErrDropped = serving.ErrDropped

// These are the pauses between looks at the catalog, and between calls to the coordinator.
const catalogPause, coordinatorPause = 5 * time.Millisecond, 100 * time.Millisecond

// New returns a gateway whose new collections get logReplicas copies of each log. The caller runs the host.
func New(host *serving.Host, logReplicas int) *Gateway {
	g := &Gateway{Host: host, logReplicas: logReplicas}
	protocol.ChallengeMethod.Serve(g.Net, maxChallengeCalls, g.serveChallenge)
	g.State.Subscribe(func(context.Context) { g.versions.note(g.State.Catalog().Version, time.Now()) })
	return g
}
