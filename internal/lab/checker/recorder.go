package checker

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// Config describes the load.
type Config struct {
	Gateways []string
	Caller   auth.Caller // needs the right to create and drop
	Seed     uint64
	Shards   int // of the collection that the recorder creates; 3 if zero
	Rows     int // to load first, and then keep live; 4,000 if zero
	// Meeting, if set, joins this recorder to others that share its collection and
	// its Config. Each keeps clients at its share of the gateways.
	Meeting *rendezvous.Meeting
	// Workloads are clients to run beside the usual ones.
	// They check more kinds of call, and found four bugs in retries. None runs by default, so that the older scenarios
	// keep their load, timing and seeds. Name those whose calls a scenario is about. See
	// journal/testing/fault-suite-workloads.md.
	Workloads []Workload
	// Command runs the tidewater program against the cluster. Only Backups and InheritedBans need it.
	Command func(ctx context.Context, args ...string) error
	// Scratch is a folder for the backups.
	Scratch string
	// Slowdown, unless zero, makes the sellers, shoppers and probes act so many times less often.
	Slowdown int
	// TightBounds gives the shoppers' bounded reads bounds of a few milliseconds, which a healthy gateway's snapshot often exceeds.
	// With it, a planted bug that ignored tight bounds was caught in three runs of three; another scenario caught it in
	// one. It is off so that the other scenarios are unchanged. Set it to test the bound itself. See
	// journal/testing/planted-bugs.md.
	TightBounds bool
	// Quiet puts one unhurried seller in place of the usual clients, so that a machine can keep dozens of collections
	// busy. It is off because one seller checks far less than the usual clients. Set it for the extra collections of a
	// scenario that needs many. See journal/testing/fault-suite-on-s3.md.
	Quiet bool
	// Heavy gives the rows a text field, and adds clients that write tens of megabytes a second to it. That reaches faults
	// that few bytes would hide. It is off because it is a heavy load, 24 MiB a second. Set it to test backlogs and a
	// failing store. See journal/testing/fault-suite-on-s3.md.
	Heavy bool
}

// Recorder keeps a cluster under load, and records every call.
type Recorder struct {
	config   Config
	gateways []*gateway
	library  *client.Client
	stock    stock
	stop     context.CancelFunc
	running  sync.WaitGroup
	beats    []beat
	heavy    heavyCounts

	mu      sync.Mutex // guards the rest
	history History
	clients int
	flying  *sync.WaitGroup // the calls sent since the last Note
}

// Record creates a collection, loads it, and starts the clients. They run until Finish.
func Record(ctx context.Context, config Config) (*Recorder, error) {
	config.Shards, config.Rows = cmp.Or(config.Shards, 3), cmp.Or(config.Rows, 4000)
	config.Meeting = cmp.Or(config.Meeting, rendezvous.Alone())
	seat := config.Meeting.Seat
	config.Rows = (config.Rows + seat.Count - 1) / seat.Count
	r := &Recorder{config: config, flying: new(sync.WaitGroup), history: History{Start: time.Now(), Gateways: config.Gateways}}
	r.stock.seat = seat
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	r.stop = stop
	listings, err := r.prepare(ctx)
	if err != nil {
		r.Finish()
		return nil, fmt.Errorf("preparing the collection: %w", err)
	}
	start := func(loop func(context.Context)) { r.running.Go(func() { loop(background) }) }
	if config.Heavy {
		start(r.writeHeavyRows)
	}
	if config.Quiet {
		start(every(quietPace, r.newSession().sell))
		return r, nil
	}
	slowdown := time.Duration(max(1, config.Slowdown))
	for g := seat.Index; g < len(r.gateways); g += seat.Count {
		for _, tracksReads := range []bool{false, true} {
			s := r.newSession()
			s.tracksReads = tracksReads
			start(every(slowdown*pace, s.sell))
		}
		for _, levels := range [][]Level{{Strong}, {Bounded}, {Session, Bounded, Eventually}} {
			s := r.newSession()
			start(every(slowdown*pace, func(ctx context.Context) { s.shop(ctx, g, levels) }))
		}
		for service := range services {
			s := r.newSession()
			start(every(slowdown*probePace, func(ctx context.Context) { s.probe(ctx, g, service) }))
		}
	}
	forgetful := r.newSession() // as stock clients are: no token covers its reads
	forgetful.tracksReads = false
	start(every(slowdown*pace, func(ctx context.Context) { forgetful.shop(ctx, 0, []Level{Session}) }))
	s := r.newSession()
	start(every(slowdown*pace, func(ctx context.Context) { s.sellByLibrary(ctx, listings) }))
	start(r.shopInBands())
	start(r.sellOverREST())
	start(r.clearOut())
	for _, w := range config.Workloads {
		start(func(ctx context.Context) { workloads[w](r, ctx) })
	}
	return r, nil
}

func (r *Recorder) prepare(ctx context.Context) (listings *client.Collection[int64], err error) {
	names, err := step(ctx, r, fmt.Sprintf("history_%016x", rand.Uint64()))
	if err != nil {
		return nil, err
	}
	name := names[0]
	for _, address := range r.config.Gateways {
		g, err := dial(address, name, r.config.Caller)
		if err != nil {
			return nil, err
		}
		g.hasText = r.config.Heavy
		r.gateways = append(r.gateways, g)
	}
	if r.library, err = client.DialTLS(r.config.Caller.TLS, r.config.Caller.Token, r.config.Gateways...); err != nil {
		return nil, err
	}
	create := func(ctx context.Context) error { return r.gateways[0].create(ctx, r.config.Shards) }
	if err := r.config.Meeting.ByFirst(ctx, create); err != nil {
		return nil, err
	}
	s := r.newSession()
	for left := r.config.Rows; left > 0; left -= batch {
		if err := persist(ctx, func() *Call { return s.insert(ctx, r.stock.fresh(min(left, batch))) }); err != nil {
			return nil, err
		}
	}
	if _, err := step(ctx, r, true); err != nil { // no read comes before any part's first rows
		return nil, err
	}
	return client.Open[int64](ctx, r.library, name)
}

// batch is how many rows go in a call that loads or empties many.
const batch = 500

// persist repeats a call until it succeeds.
func persist(ctx context.Context, call func() *Call) error {
	for {
		c := call()
		if c.Outcome == OK {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%v: %s: %w", c, c.Error, ctx.Err())
		case <-time.After(pace):
		}
	}
}

// every returns a loop that acts at each tick.
func every(period time.Duration, act func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			act(context.WithoutCancel(ctx)) // stopping must not look like a failure
		}
	}
}

// Now returns the time on the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.history.Start) }

// Note adds a fault that is over to the history. It waits for the calls in
// flight, so that what the next fault does to them is not blamed on this one.
func (r *Recorder) Note(f Fault) {
	r.mu.Lock()
	r.history.Faults = append(r.history.Faults, f)
	flying := r.flying
	r.flying = new(sync.WaitGroup)
	r.mu.Unlock()
	flying.Wait()
}

// record times a call and adds it to the history.
func (r *Recorder) record(ctx context.Context, c *Call, patience time.Duration, do func(context.Context)) *Call {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r.mu.Lock()
	flying := r.flying
	flying.Add(1)
	r.mu.Unlock()
	defer flying.Done()
	c.Sent = r.Now()
	do(ctx)
	c.Returned = r.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Calls = append(r.history.Calls, c)
	return c
}

// auditKeys is how many keys one read of an audit covers.
const auditKeys = 8192

// Audit waits until every gateway takes writes, and then reads back and counts
// every row. It fails only if ctx ends first: Check judges what it read.
func (r *Recorder) Audit(ctx context.Context) (err error) {
	s := r.newSession()
	must := func(c Call) {
		err = cmp.Or(err, persist(ctx, func() *Call { return s.once(ctx, c) }))
	}
	for g := range r.gateways {
		must(Call{Kind: Delete, Gateway: g, Keys: r.stock.fresh(probeKeys)})
		must(Call{Kind: Count, Gateway: g, Level: Strong, Audit: true})
	}
	used, _ := r.stock.size()
	for from := int64(0); from < used && err == nil; from += auditKeys {
		must(Call{Kind: Get, Gateway: s.anyGateway(), Level: Strong, Audit: true, From: from, To: from + auditKeys})
	}
	return err
}

// Try makes one small call through a gateway, and waits for its reply for as long as ctx allows.
func (r *Recorder) Try(ctx context.Context, gateway int, service Service) *Call {
	s := r.newSession()
	s.patience = time.Hour
	return s.once(ctx, s.sample(gateway, service))
}

// Empty takes down every row of one neighbourhood, as fast as it can.
func (r *Recorder) Empty(ctx context.Context, neighbourhood int) {
	s := r.newSession()
	for rows := range slices.Chunk(r.stock.takeNeighbourhood(neighbourhood), batch) {
		s.delete(ctx, rows)
		s.look(ctx, s.anyGateway(), Bounded, rows[:1])
	}
}

// Compact asks the cluster to compact the collection, and does not wait for that.
func (r *Recorder) Compact(ctx context.Context, gateway int) error {
	g := r.gateways[gateway]
	reply, err := g.api.ManualCompaction(ctx, &milvuspb.ManualCompactionRequest{CollectionName: g.collection})
	return failed(reply.GetStatus(), err)
}

// Drop removes the collection. The clients of every part must have been stopped.
func (r *Recorder) Drop(ctx context.Context) error {
	return r.library.Drop(ctx, r.gateways[0].collection)
}

// Stop stops the clients, and waits for their calls.
func (r *Recorder) Stop() {
	r.stop()
	r.running.Wait()
}

// Finish stops the clients, closes the connections and returns the history.
func (r *Recorder) Finish() *History {
	r.Stop()
	for _, g := range r.gateways {
		_ = g.conn.Close() // every call has returned, so nothing depends on a clean close
		g.rest.web.CloseIdleConnections()
	}
	if r.library != nil {
		_ = r.library.Close()
	}
	r.history.End = r.Now()
	return &r.history
}
