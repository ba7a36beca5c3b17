package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Workload is a group of clients that a Recorder runs only if asked to.
type Workload string

// The workloads.
const (
	// CatalogChanges creates, indexes, releases, drops and re-creates collections that are in use.
	CatalogChanges Workload = "catalog changes"
	// BulkDeletes deletes thousands of rows at a time, by key and by filter, until none is left.
	BulkDeletes Workload = "bulk deletes"
	// Iterators pages through the main collection as pymilvus does.
	Iterators Workload = "iterators"
	// Backups backs collections up and restores them while their rows are being taken down.
	Backups Workload = "backups"
	// SDKRetries writes as each stock SDK does, over connections that break and stall.
	SDKRetries Workload = "SDK retries"
	// ProxiedRetries does so through an HTTP/2 proxy that loses replies and holds up requests.
	ProxiedRetries Workload = "retries behind a proxy"
	// Bans bans keys and lifts some of the bans, while every gateway keeps trying to write them.
	Bans Workload = "bans"
	// InheritedBans does so while the collection is dropped and created again, or replaced by a restored copy.
	InheritedBans Workload = "inherited bans"
	// Edits changes different fields of the same rows at once, while some of them are taken down.
	Edits Workload = "edits"
	// Aliases switches an alias between two collections while rows are read and taken down through it.
	Aliases Workload = "aliases"
)

// workloads holds each workload's loop, which runs until its context ends.
var workloads = map[Workload]func(*Recorder, context.Context){
	CatalogChanges: (*Recorder).changeCatalog,
	BulkDeletes:    (*Recorder).deleteInBulk,
	Iterators:      (*Recorder).iterate,
	Backups:        (*Recorder).backUpAndRestore,
	SDKRetries:     (*Recorder).retryAsSDKs,
	ProxiedRetries: (*Recorder).retryBehindProxies,
	Bans:           (*Recorder).banKeys,
	InheritedBans:  (*Recorder).banAcrossCollections,
	Edits:          (*Recorder).editRows,
	Aliases:        (*Recorder).switchAliases,
}

// Episode is the record of all the calls to one collection other than the main one, and to
// any copies that were restored from it. It is checked apart from the rest of the history.
type Episode struct {
	Workload Workload
	Calls    []*Call
}

// episode records an Episode. Its methods may be called concurrently.
type episode struct {
	recorder   *Recorder
	collection string
	stock      stock

	mu     sync.Mutex // guards record.Calls
	record Episode
}

const (
	// episodeShards is the fewest with which a call can span shards.
	episodeShards = 2
	// callTimeout outlasts a pause of a gateway, and a gateway's own wait for a leader.
	callTimeout = 10 * time.Second
)

func (r *Recorder) newEpisode(w Workload) *episode {
	e := &episode{recorder: r, record: Episode{Workload: w}}
	e.stock.seat.Count = 1
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Episodes = append(r.history.Episodes, &e.record)
	e.collection = fmt.Sprintf("%s_%d", r.gateways[0].collection, len(r.history.Episodes))
	return e
}

// timed runs do, and records the call that it fills in.
func (e *episode) timed(c *Call, do func()) *Call {
	if c.Collection == "" {
		c.Collection = e.collection
	}
	c.Sent = e.recorder.Now()
	do()
	c.Returned = e.recorder.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.record.Calls = append(e.record.Calls, c)
	return c
}

// through returns a recorder's connection to a gateway, aimed at another collection.
func (r *Recorder) through(index int, collection string) *gateway {
	return &gateway{api: r.gateways[index].api, rest: r.gateways[index].rest, collection: collection}
}

// once makes one attempt at a read or a write.
func (e *episode) once(ctx context.Context, c Call) *Call {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return e.timed(&c, func() {
		g := e.recorder.through(c.Gateway, c.Collection)
		if c.isRead() {
			g.read(ctx, &c, manner{fields: []string{"id", "version"}})
		} else {
			g.write(ctx, &c)
		}
	})
}

// insertFresh inserts rows under keys that the episode has never used.
func (e *episode) insertFresh(ctx context.Context, gateway, rows int) *Call {
	return e.once(ctx, Call{Kind: Insert, Gateway: gateway, Keys: e.stock.fresh(rows), Version: e.stock.newVersion()})
}

// catalogCall is a request that changes a collection's definition.
type catalogCall func(*gateway, context.Context) (*commonpb.Status, error)

func createCollection(g *gateway, ctx context.Context) (*commonpb.Status, error) {
	return g.createEmpty(ctx, episodeShards)
}

func dropCollection(g *gateway, ctx context.Context) (*commonpb.Status, error) {
	return g.api.DropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: g.collection})
}

// insist repeats a catalog call until it succeeds or ctx ends. It is for setting up and
// clearing away, so it records nothing.
func (r *Recorder) insist(ctx context.Context, collection string, request catalogCall) {
	for attempt := 0; ; attempt++ {
		bounded, cancel := context.WithTimeout(ctx, callTimeout)
		err := failed(request(r.through(attempt%len(r.gateways), collection), bounded))
		cancel()
		if err == nil || !sleep(ctx, pace) {
			return
		}
	}
}

// sleep reports whether ctx outlasted the pause.
func sleep(ctx context.Context, pause time.Duration) bool { return wait.Sleep(ctx, pause) == nil }

// readLevel picks one of the levels that promise 6 binds. It is never Session, since an
// episode's calls overlap, and those of a session must not.
func readLevel(r *rand.Rand) Level { return pick(r, Strong, Strong, Bounded) }
