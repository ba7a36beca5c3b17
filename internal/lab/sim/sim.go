// Package sim runs a whole cluster in one goroutine, from one seed, and checks
// the promises against a model.
//
// The log, the shards, the gateways' snapshots and leases, the read replica, the fan-out and merge, the planner, the index
// jobs and the files are the production code. Clocks, the network, disks, etcd
// and the query nodes are stand-ins.
//
// Invariant: a seed decides everything, so a failure replays exactly.
package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

const (
	// troubleTime is how long faults go on: enough for leases, views, replaced
	// replicas and trimming to meet one another.
	troubleTime = 25 * time.Second
	// stutterTime is how long some runs go on with short faults, once they have healed.
	stutterTime = 15 * time.Second
	// healTime is how long the cluster has to mend itself afterwards.
	healTime = 60 * time.Second
)

// Result describes a run that kept every promise.
type Result struct {
	// Digest is a hash of every message and view, with its time.
	Digest uint64
	// Counts says how often notable things happened, by name.
	Counts map[string]int
	// Slowest gives, for a run with one fault at a time, the longest that each
	// kind of call took through a healthy gateway.
	Slowest map[string]time.Duration
}

// violation is a broken promise. It ends the run by a panic.
type violation string

// Run simulates one seed, and returns an error if a promise breaks. Every fourth
// seed has one fault at a time and checks promise 9's limits too; the rest have
// many at once, and a third of those end with stutters. If trace is not nil, the run
// is narrated there.
func Run(seed uint64, trace io.Writer) (Result, error) { return run(seed, trace, variant{}) }

// variant is what a run adds to the usual one.
type variant struct {
	conditional bool // a client makes conditional writes
	edits       bool // a client makes partial updates
	versions    bool // a client makes versioned deletes, which the edits may outrank
	bans        bool // a client bans keys, and lifts the bans
	definitions bool // the definition keeps changing, and a client's writes say which one decoded them
	chunkBytes  int  // unless zero, inserts are staged in chunks of this size
	windowBytes int  // unless zero, a leader's least window for inserts
	zoned       bool // the nodes are in zones, and each fault of a run that has one at a time takes a whole zone
	stateless   bool // most calls go through gateways that use the others as their read replicas
	offers      bool // seal files and deltas are read from their writers while they are uploaded
	feed        bool // the collection has a change feed
	suspends    bool // the only faults are suspended machines, and the stutters that they meet
}

func run(seed uint64, trace io.Writer, v variant) (result Result, err error) {
	w := newWorld(seed, trace)
	defer w.recoverViolation(seed, &err)
	s := w.drawShape(!v.suspends && !v.stateless && (seed%4 == 0 || v.zoned && seed%2 == 0))
	if v.zoned {
		s.zoned, s.streams, s.gateways = true, replicas+w.rand.IntN(4), zoneCount
	}
	s.chunkBytes, s.windowBytes, s.offers = v.chunkBytes, v.windowBytes, v.offers
	s.feed, s.versions = v.feed, v.versions
	if seed%3 == 1 {
		s.steadyCalls = 1 // so that its light load brings early elections
	}
	w.build(s)
	if v.stateless {
		for range 2 * s.gateways {
			w.addStateless()
		}
	}
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	load := w.startLoad()
	if v.conditional {
		load.callConditionally()
	}
	if v.versions {
		load.callVersionedDeletes()
	}
	if v.edits {
		load.callEdits()
	}
	if v.bans {
		load.callBans()
	}
	if v.definitions {
		load.redefine()
		load.callByDefinition()
	}
	switch {
	case v.suspends:
		w.suspensions()
	case s.gentle && s.zoned:
		w.oneZoneAtATime()
	case s.gentle:
		w.oneFaultAtATime()
	default:
		w.storm()
	}
	w.runUntil("the cluster has healed", healTime, w.whole)
	if seed%4 == 1 {
		w.stutter()
		w.runUntil("the cluster has healed again", healTime, w.whole)
	}
	if s.zoned {
		w.runUntil("the cluster could lose any zone", healTime, w.spread)
	}
	load.stop()
	w.checkProgress()
	return Result{w.digest.Sum64(), w.counts, load.slowest}, nil
}

// recoverViolation turns the panic that ended a run into an error. It must be deferred directly.
func (w *world) recoverViolation(seed uint64, err *error) {
	switch cause := recover().(type) {
	case nil:
	case violation:
		*err = fmt.Errorf("seed %d at %v: %s", seed, w.now, cause)
	default:
		*err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, w.now, cause, debug.Stack())
	}
}

// checkProgress requires a healed cluster to seal what it holds, to take writes
// and answer through every gateway, and to let go of what it no longer needs.
func (w *world) checkProgress() {
	w.runFor(6 * time.Second) // Calls made during the faults end.
	w.awaitSeal()
	w.runFor(5 * time.Second) // The backlog is trimmed.
	for _, g := range w.gateways {
		w.checkDoor(g)
	}
	for _, g := range w.stateless {
		g.only = w.gateways[0]
		w.checkDoor(g)
	}
	w.awaitSeal()
	w.runUntil("every replica has let go of sealed writes and dead gateways", healTime, w.tidy)
}

func (w *world) awaitSeal() {
	written := w.model.lastWrite()
	w.runUntil("every write is sealed", healTime, func() bool { return w.view.Floor >= written })
}

func (w *world) checkDoor(g door) {
	ended := 0
	succeed := func(err error) {
		ended++
		if err != nil && !errors.Is(err, shardclient.ErrBanned) {
			w.fail("after healing, %s failed: %v", g.node().addr, err)
		}
	}
	g.write(w.model.newWrite(w.someKeys(), w.someKeys()), succeed)
	g.query(strong, func(_ answer, err error) { succeed(err) })
	w.runUntil("a write and a query have ended", 3*time.Second, func() bool { return ended == 2 })
}
