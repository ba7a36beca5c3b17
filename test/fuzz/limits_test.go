package fuzz

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// -limits is off because the test takes minutes, and gigabytes of memory. Give it after a change
// to what a call may contain. journal/testing/fuzzing-the-limits.md says what it has found.
var limits = flag.Bool("limits", false, "send calls at and past their limits")

const (
	// memoryCap is where a node is killed. docs/security.md gives results 1,056 MiB, and a process about three times what is charged.
	memoryCap = 4 << 30
	// maxDeleteTime tells a delete that was held up from one on a busy machine.
	maxDeleteTime = 3 * time.Second

	codeUnsupported = 10
	codeInvalid     = 1100
)

// limitProbe is one kind of call, at any size.
type limitProbe struct {
	name, route string
	// A call of size limit must succeed, and those of limit+1 and of far must be refused.
	// If limit is zero, only far is sent, and may do either.
	limit, far int
	body       func(n int) object
}

func TestLimits(t *testing.T) {
	if !*limits {
		t.Skip("it runs only with -limits")
	}
	if *binary == "" {
		*binary = localtest.Build(t)
	}
	for _, layout := range []string{meta.LocalReplica, meta.RemoteReplica} {
		t.Run(layout, func(t *testing.T) {
			r := &round{ctx: t.Context()}
			r.cluster = localtest.Start(t, local.Options{Dir: t.TempDir(), Binary: *binary, Meta: 1, Gateways: 1, Query: 2, Index: 1, ReadReplica: layout})
			if err := r.createLimitCollections(); err != nil {
				t.Fatal(err)
			}
			for _, p := range limitProbes {
				t.Run(p.name, func(t *testing.T) { r.probeLimit(t, p) })
				if err := r.checkNodes(); err != nil {
					t.Fatalf("after %s: %v", p.name, err)
				}
			}
		})
	}
}

// rest calls the first gateway, about the collection "limits" unless the body names another.
func (r *round) rest(route string, body object) error {
	c := caller{model: &model{name: "limits"}}
	return c.sendREST(r.ctx, r.cluster.Gateways[0], call{route: route, body: body})
}

func (r *round) probeLimit(t *testing.T, p limitProbe) {
	sizes := []int{p.far}
	if p.limit > 0 {
		sizes = []int{p.limit, p.limit + 1, p.far}
	}
	for _, n := range sizes {
		body, began := p.body(n), time.Now()
		stop := r.watchCosts(t)
		err := r.rest(p.route, body)
		t.Logf("size %d: %v, %s: %.200s", n, time.Since(began).Round(time.Millisecond), stop(), fmt.Sprint(err))
		switch code := codeOf(err); {
		case err == nil && p.limit > 0 && n > p.limit:
			t.Errorf("size %d is past the limit, and was accepted", n)
		case err != nil && (n == p.limit || code != codeInvalid && code != codeUnsupported):
			t.Errorf("size %d: %.500s", n, err)
		}
	}
}

// watchCosts holds the nodes to memoryCap, and deletes by key to maxDeleteTime, until stop is called. That describes the worst.
func (r *round) watchCosts(t *testing.T) (stop func() string) {
	ctx, cancel := context.WithCancel(r.ctx)
	var (
		watchers sync.WaitGroup
		slowest  time.Duration
		largest  string
		most     int
	)
	watchers.Go(func() {
		for wait.Sleep(ctx, 20*time.Millisecond) == nil {
			for _, n := range r.cluster.Nodes {
				bytes := residentBytes(n)
				if bytes > most {
					largest, most = n.Name, bytes
				}
				if bytes > memoryCap {
					t.Errorf("%s took over %d MiB, and was killed", n.Name, memoryCap>>20)
					n.Kill()
				}
			}
		}
	})
	watchers.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) == nil {
			began := time.Now()
			err := r.rest("entities/delete", object{"filter": fmt.Sprintf("id in [%d]", began.UnixNano())})
			slowest = max(slowest, time.Since(began))
			if err != nil || slowest > maxDeleteTime {
				t.Error(errors.Join(fmt.Errorf("a delete by key took %v", time.Since(began)), err))
				return
			}
		}
	})
	return func() string {
		cancel()
		watchers.Wait()
		return fmt.Sprintf("deletes up to %v, %d MiB in %s", slowest.Round(time.Millisecond), most>>20, largest)
	}
}

// residentBytes is zero for a node that has exited, which checkNodes reports.
func residentBytes(n *local.Node) int {
	var size, resident int
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", n.PID))
	fmt.Sscan(string(text), &size, &resident)
	return resident * os.Getpagesize()
}
