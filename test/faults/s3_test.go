package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// These scenarios run on an S3 store with latency. Beside the usual collection they have dozens of quiet ones,
// and a heavy one that would fill its backlog in 11 s if nothing were sealed. The checker judges all of them.

const (
	quietCollections = 24
	// backlogLimit is how much unsealed data a collection may hold on one machine. See docs/deployment.md.
	backlogLimit = 256 << 20
	// faultBytes is how much the heavy collection must take during each fault. It can do so only if its log is being trimmed.
	faultBytes = 2 * backlogLimit
	// faultPatience is how long that may take. The clients offer it in 22 s, but a small machine is slower, and a log that is stuck never takes it.
	faultPatience = 2 * time.Minute
	// memoryLimit bounds a node's resident memory. It is the 3 times the backlog that
	// docs/deployment.md allows a gateway, and 256 MiB for everything else.
	memoryLimit = 3*backlogLimit + 256<<20
)

// s3Setting is what these scenarios add to a run.
type s3Setting struct {
	server     *os.Process
	paused     atomic.Bool
	written    sync.Map // has the path of every request but a get, and so of every object that may exist
	endpoints  []*endpoint
	heavy      *checker.Recorder
	heavyShard string
}

func s3Scenarios() []scenario {
	// slowNetwork slows a node towards the store as well as towards the other nodes.
	slowNetwork := harm{"delay all from %s by 100 ms, and its store by 1 s", false, func(r *run, n *local.Node) {
		sendsLate.do(r, n)
		storeSlow.do(r, n)
	}}
	eachRole := func(h harm) func(*run) {
		return outlastBacklog(cross([]harm{h}, heavyLeader, heavyFollower, coordinator, queryNode, indexNode, gateway)...)
	}
	list := []scenario{
		{name: "s3-paused", play: eachRole(pause)},
		{name: "s3-slowed", play: eachRole(slowNetwork)},
		{name: "s3-cut-from-store", play: eachRole(storeFails)},
		{name: "s3-outages", play: storeOutages},
	}
	for i := range list {
		list[i].s3, list[i].alone, list[i].seal, list[i].slowdown = true, true, usualSeals, 4
	}
	return list
}

// startS3 starts a store with three endpoints, and has the cluster use it.
func (r *run) startS3(options *local.Options) {
	server, address := r.startSeaweedFS()
	r.s3 = &s3Setting{server: server}
	options.Store = "s3://tidewater/cluster?region=us-east-1"
	for range 3 {
		e := r.startEndpoint(address)
		r.s3.endpoints = append(r.s3.endpoints, e)
		options.Store += "&endpoint=" + e.url
	}
}

// addCollections creates the heavy collection last, since a node that cannot keep up with all of them neglects the last.
func (r *run) addCollections() {
	ctx, cancel := context.WithTimeout(r.Context(), 2*recoveryTime)
	defer cancel()
	add := func(count int, heavy bool) {
		added, errs := make([]*checker.Recorder, count), make([]error, count)
		var creating sync.WaitGroup
		for i := range added {
			config := checker.Config{Gateways: r.Gateways, Caller: r.admin, Seed: r.rand.Uint64(), Rows: 100, Shards: 1, Quiet: true, Heavy: heavy}
			creating.Go(func() { added[i], errs[i] = checker.Record(ctx, config) })
		}
		creating.Wait()
		r.others = append(r.others, slices.DeleteFunc(added, func(other *checker.Recorder) bool { return other == nil })...)
		err := errors.Join(errs...)
		if err != nil {
			r.Fatalf("BROKEN %v: with no fault, and beside %d others, a new collection took no rows: %v", checker.Recovery, 1+len(r.others), err)
		}
	}
	const atOnce = 4
	for range quietCollections / atOnce {
		add(atOnce, false)
	}
	var earlier []string
	r.await("every shard to have a leader", func() bool {
		earlier = r.ledShards()
		return len(earlier) == 3+quietCollections
	})
	add(1, true)
	r.s3.heavy = r.others[quietCollections]
	r.await("the heavy shard to have a leader", func() bool {
		for _, shard := range r.ledShards() {
			if !slices.Contains(earlier, shard) {
				r.s3.heavyShard = shard
			}
		}
		return r.s3.heavyShard != ""
	})
	r.note("%d collections are ready", 1+len(r.others))
}

func (r *run) ledShards() (shards []string) {
	for _, n := range r.WithRole("stream") {
		shards = append(shards, r.status(n).LeaderOf...)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

var (
	heavyLeader   = target{"the heavy shard's leader", func(r *run) nodes { return r.heavyReplicas()[:1] }}
	heavyFollower = target{"a follower of the heavy shard", func(r *run) nodes { return r.heavyReplicas()[1:2] }}
)

// heavyReplicas returns the stream nodes, with the heavy shard's leader first.
func (r *run) heavyReplicas() nodes {
	return r.rank("stream", func(s protocol.Status) int {
		if slices.Contains(s.LeaderOf, r.s3.heavyShard) {
			return 1
		}
		return 0
	})
}

// outlastBacklog holds each fault until the heavy collection has taken faultBytes.
func outlastBacklog(faults ...fault) func(*run) {
	return func(r *run) {
		for _, f := range faults {
			r.sufferUntil(f, func() { r.awaitHeavyBytes(faultBytes) })
		}
	}
}

// sufferUntil holds a fault until wait returns. The usual collection's queries and writes must go on meanwhile, and memory must stay bounded.
// Promise 9's shorter times are not asked for, since they assume processor time to spare.
func (r *run) sufferUntil(f fault, wait func()) {
	strike := f.strike
	f.strike = func(r *run, victims nodes) {
		strike(r, victims)
		r.current.Struck = r.load.Now()
		wait()
	}
	r.goesOn = append(r.goesOn, f.name)
	defer r.checkMemory(f.name)
	defer r.noteStoreLatency()
	r.suffer(0, withoutTimeLimits(f))
}

// awaitHeavyBytes waits until the heavy collection has taken so many more bytes. If that takes too long,
// the scenario fails but goes on, so that it tells of every role.
func (r *run) awaitHeavyBytes(want int64) {
	before, _ := r.s3.heavy.HeavyWrites()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		bytes, failure := r.s3.heavy.HeavyWrites()
		if bytes-before >= want {
			return
		}
		if time.Since(start) > faultPatience {
			r.Errorf("BROKEN back-pressure: the heavy collection took only %d of %d MiB in %v during %q; the last insert that failed: %s",
				(bytes-before)>>20, want>>20, faultPatience, r.current.Name, errorOf(failure))
			return
		}
	}
}

func errorOf(c *checker.Call) string {
	if c == nil {
		return "none"
	}
	return c.Error
}

// storeOutages silences one endpoint, which must not stop sealing. Then it pauses the whole store until
// well after the backlog is full. Reads must go on, and heavy inserts must resume afterwards.
func storeOutages(r *run) {
	silentEndpoint := fault{"one endpoint of the store is silent", false, everyNode.victims, func(r *run, _ nodes) {
		e := r.s3.endpoints[r.rand.IntN(len(r.s3.endpoints))]
		e.silent.Store(true)
		r.undo = append(r.undo, func() { e.silent.Store(false) })
	}}
	pausedStore := fault{"pause the store", false, everyNode.victims, func(r *run, _ nodes) {
		r.must(r.s3.server.Signal(syscall.SIGSTOP))
		r.s3.paused.Store(true)
		r.undo = append(r.undo, func() {
			r.s3.paused.Store(false)
			r.must(r.s3.server.Signal(syscall.SIGCONT))
		})
	}}
	outlastBacklog(silentEndpoint)(r)
	r.sufferUntil(pausedStore, func() {
		_, earlier := r.s3.heavy.HeavyWrites()
		r.await("the full backlog to refuse an insert", func() bool {
			_, failure := r.s3.heavy.HeavyWrites()
			return failure != earlier && strings.Contains(failure.Error, "unsealed writes than it may hold")
		})
		bytes, failure := r.s3.heavy.HeavyWrites()
		r.note("after %d MiB in all: %s", bytes>>20, failure.Error)
		time.Sleep(20 * time.Second)
	})
	outlastBacklog(fault{"nothing, after the store's return", false, everyNode.victims, func(*run, nodes) {}})(r)
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// checkMemory holds each node's peak since the last check to its limit.
func (r *run) checkMemory(during string) {
	peaks := map[string]int{} // in MiB, by role
	for _, n := range r.Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
		match := peakMemory.FindSubmatch(status)
		if match == nil {
			r.Errorf("the memory of %s cannot be read after %q", n.Name, during)
			continue
		}
		kib, err := strconv.Atoi(string(match[1]))
		r.must(err)
		peaks[n.Roles[0]] = max(peaks[n.Roles[0]], kib>>10)
		if kib<<10 > memoryLimit {
			r.Errorf("BROKEN memory: %s grew to %d MiB during %q, and the limit is %d", n.Name, kib>>10, during, memoryLimit>>20)
		}
		// This resets the peak. Where it fails, a later fault shares the blame for this one's.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", n.PID), []byte("5"), 0)
	}
	r.note("peak memory in MiB: %v", peaks)
}
