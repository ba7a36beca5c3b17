package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The election shows only that a node can reach etcd. So when sealing stalls or old files cannot be collected, the coordinator
// tests whether it can use the store and reach the other roles. It resigns if it cannot and another
// meta node can. If none can, a change of coordinator would only throw away the work in progress.
const (
	// These are how long sealing may stall, and a query node lag, before that is reported as a problem.
	stallReportAfter, lagReportAfter = 20 * time.Second, 10 * time.Second
	// damageReportAfter is several times what it takes to mend a file.
	damageReportAfter = 10 * time.Second
	// maxListed is how many problems of one kind are reported one by one.
	maxListed = 5
	// suspectAfter is how long sealing may stall before the coordinator tests itself.
	suspectAfter = 3 * time.Second
	// probeEvery is the pause between such tests, and probeTimeout the deadline of each request in one.
	probeEvery, probeTimeout = 500 * time.Millisecond, time.Second
	// failedProbes in a row, each of which another node passed, make it resign.
	failedProbes = 3
	// probedPerRole is how many nodes of a role are pinged. One answer is enough.
	probedPerRole = 5
	// maxProbes bounds the tests that a node runs for others at once.
	maxProbes = 8
)

// healths returns the health of each collection that this node coordinates.
func (s *Server) healths() map[*catalog.Collection]*planner.Health {
	s.mu.Lock()
	defer s.mu.Unlock()
	healths := make(map[*catalog.Collection]*planner.Health, len(s.drivers))
	for _, d := range s.drivers {
		if h := d.health.Load(); h != nil && !d.dropping {
			healths[d.collection] = h
		}
	}
	return healths
}

func waitedFor(h *planner.Health, now time.Time) time.Duration {
	if h.Waiting.IsZero() {
		return 0
	}
	return now.Sub(h.Waiting)
}

func (s *Server) longestSealWait() (seconds float64) {
	for _, h := range s.healths() {
		seconds = max(seconds, waitedFor(h, time.Now()).Seconds())
	}
	return seconds
}

// healthProblems reports the collections that cannot be sealed, the query nodes that cannot follow them,
// the damaged files that have not been mended, and the regions that take no more rows.
func healthProblems(healths map[*catalog.Collection]*planner.Health, now time.Time) []protocol.Problem {
	var stalled, lagging, damaged, overgrown []string
	for c, h := range healths {
		if waited := waitedFor(h, now); waited >= stallReportAfter {
			stalled = append(stalled, fmt.Sprintf("collection %q has not been sealed for %v, and waits for %s%s", c.Name, waited.Round(time.Second), h.Stage, because(h.Err)))
		}
		for file, since := range h.Damaged {
			if age := now.Sub(since); age >= damageReportAfter {
				damaged = append(damaged, fmt.Sprintf("file %s of collection %q was found damaged or missing %v ago, and is not yet mended; keep its query nodes running",
					file, c.Name, age.Round(time.Second)))
			}
		}
		for _, r := range h.Overgrown {
			overgrown = append(overgrown, fmt.Sprintf("region %d of collection %q has grown to %d MiB, and every search scans it whole until it has been compacted%s",
				r.ID, c.Name, r.Bytes>>20, because(r.Err)))
		}
		for _, l := range h.Lagging {
			if behind := now.Sub(l.Since); behind >= lagReportAfter {
				lagging = append(lagging, fmt.Sprintf("query node %s has lacked the newest view of collection %q for %v%s", l.Node, c.Name, behind.Round(time.Second), because(l.Err)))
			}
		}
	}
	return slices.Concat(summarise("sealing_stalled", stalled), summarise("query_node_behind", lagging), summarise("file_damaged", damaged),
		summarise("region_overgrown", overgrown))
}

func because(err error) string {
	if err == nil {
		return ""
	}
	return ": " + err.Error()
}

func summarise(kind string, details []string) (problems []protocol.Problem) {
	slices.Sort(details)
	if len(details) > maxListed {
		details = append(details[:maxListed], fmt.Sprintf("there are %d more like these", len(details)-maxListed))
	}
	for _, detail := range details {
		problems = append(problems, protocol.Problem{Kind: kind, Detail: detail})
	}
	return problems
}

// watchFitness calls resign if another node would coordinate better. It sends nothing while all is well.
func (s *Server) watchFitness(ctx context.Context, resign func()) {
	for failed := 0; wait.Sleep(ctx, probeEvery) == nil; {
		stalled, silent := s.uncollected(), false
		for c, h := range s.healths() {
			silent = silent || h.Silent
			if waitedFor(h, time.Now()) >= suspectAfter {
				stalled = c
			}
		}
		// A coordinator that is cut off would soon take the regions of the nodes that it cannot reach.
		if silent && s.cutOffFromPeers(ctx) {
			s.node.Log.Warn("resigning as coordinator, since most meta nodes and some query nodes are alive but do not answer")
			resign()
			return
		}
		var err error
		if stalled != nil {
			_, err = s.probe(ctx, stalled.ID)
		}
		if err == nil || !someAnswer(ctx, s.node.Net, s.peers(), protocol.ProbeMethod, stalled.ID, 3*probeTimeout) {
			failed = 0
			continue
		}
		failed++
		if failed == failedProbes {
			s.node.Log.Warn("resigning as coordinator, since another meta node can do what this one cannot", "error", err)
			resign()
			return
		}
	}
}

// uncollected returns some collection whose last collection of garbage failed, or nil.
func (s *Server) uncollected() *catalog.Collection {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.drivers {
		if d.collectFailed.Load() && !d.dropping {
			return d.collection
		}
	}
	return nil
}

// probe returns an error unless this node has what it takes to coordinate a collection.
func (s *Server) probe(ctx context.Context, id catalog.ID) (struct{}, error) {
	roles := []string{meta.StreamRole, meta.IndexRole, meta.QueryRole}
	errs := make([]error, len(roles))
	var pings sync.WaitGroup
	for i, role := range roles {
		pings.Go(func() {
			nodes := s.alive(role)
			rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			if len(nodes) > 0 && !someAnswer(ctx, s.node.Net, nodes[:min(len(nodes), probedPerRole)], protocol.PingMethod, struct{}{}, probeTimeout) {
				errs[i] = fmt.Errorf("no %s node answers", role)
			}
		})
	}
	err := s.probeStore(ctx, id)
	pings.Wait()
	return struct{}{}, errors.Join(append(errs, err)...)
}

// probeStore writes, reads and deletes a file. No view names it, so it is collected if it is left behind.
func (s *Server) probeStore(ctx context.Context, id catalog.ID) error {
	file := view.FilePrefix(id, 0, rand.Uint64()) + ".probe"
	within := func(request func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		began := time.Now()
		if err := request(ctx); err != nil {
			return fmt.Errorf("using the object store: %w", err)
		}
		if took := time.Since(began); took >= probeTimeout { // A folder ignores the deadline.
			return fmt.Errorf("the object store took %v over a small request", took)
		}
		return nil
	}
	if err := within(func(ctx context.Context) error { return s.node.Store.Put(ctx, file, []byte{0}) }); err != nil {
		return err
	}
	err := within(func(ctx context.Context) error { return s.node.Store.ReadAt(ctx, file, make([]byte, 1), 0) })
	return errors.Join(err, within(func(ctx context.Context) error { return s.node.Store.Delete(ctx, file) }))
}

// cutOffFromPeers reports whether this node and those that it reaches are a minority of the live meta nodes.
func (s *Server) cutOffFromPeers(ctx context.Context) bool {
	peers := s.peers()
	silent := make([]bool, len(peers))
	var pings sync.WaitGroup
	for i := range peers {
		pings.Go(func() {
			silent[i] = !someAnswer(ctx, s.node.Net, peers[i:i+1], protocol.PingMethod, struct{}{}, probeTimeout)
		})
	}
	pings.Wait()
	unreached := len(slices.DeleteFunc(silent, func(silent bool) bool { return !silent }))
	return ctx.Err() == nil && 2*unreached > len(peers)+1
}

// alive returns the nodes that etcd lists with a role.
func (s *Server) alive(role string) (nodes []transport.Addr) {
	for _, m := range s.node.Meta.Members() {
		if m.Serves(role) {
			nodes = append(nodes, m.Addr)
		}
	}
	return nodes
}

// peers returns the other meta nodes.
func (s *Server) peers() []transport.Addr {
	return slices.DeleteFunc(s.alive(meta.MetaRole), func(addr transport.Addr) bool { return addr == s.node.Net.Self() })
}

// someAnswer asks the nodes all at once, and reports whether any succeeded in time.
func someAnswer[Request any](ctx context.Context, net *transport.Network, nodes []transport.Addr, method protocol.Method[Request, struct{}], request Request, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	succeeded := make([]bool, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			_, err := method.Call(ctx, net, node, request)
			succeeded[i] = err == nil
			if err == nil && method.Kind() == protocol.KindPing { // A probe is left to delete its file.
				cancel()
			}
		})
	}
	calls.Wait()
	return slices.Contains(succeeded, true)
}
