package fuzz

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

var (
	// -duration runs the fuzzer, which caught four of six planted bugs within 5 s. It is off because the fuzzer has no
	// end of its own, and needs a real cluster. Give it, through make fuzz, after a change to the API; CI's minute may
	// miss a bug that an hour should find. See journal/testing/api-fuzzer.md.
	duration = flag.Duration("duration", 0, "how long to fuzz; the fuzzer is skipped without it")
	seed     = flag.Uint64("seed", 0, "chooses the calls, though not their timing (default: a new one)")
	workers  = flag.Int("workers", 4, "how many collections are in use at once")
	binary   = flag.String("binary", "", "the program to test (default: build this tree's)")
	// -without lets the fuzzer get past a known failure. It is off because an action that is left out goes unchecked. Give
	// it to look for a second bug, or to narrow one down. journal/testing/api-fuzzer.md has such runs.
	without = flag.String("without", "", "actions to leave out, separated by commas")
	keep    = flag.String("keep", os.TempDir(), "where a failed round leaves its folder")
)

const (
	// roundLength bounds how long it takes to repeat a failure from its round's seed.
	roundLength = 2 * time.Minute
	// callTimeout tells a hang from a busy machine. It is not a limit on latency.
	callTimeout = 2 * time.Minute

	// A prompt write is taken for a delayed one only just after its gateway has paused,
	// so many in one round mean that real writes are being mistaken for retries.
	promptYetDelayed    = "prompt writes stopped as delayed"
	maxPromptYetDelayed = 20
)

// sealPolicies are values of TIDEWATER_SEAL. Most are small, so that a few thousand
// rows make many regions. The empty one is the default policy.
var sealPolicies = []string{"200,100ms", "1000,300ms", "60,50ms", "400,1s", "3000,200ms", ""}

func TestFuzz(t *testing.T) {
	if *duration == 0 {
		t.Skip("it runs only with -duration; see make fuzz")
	}
	actions := slices.Clone(allActions)
	for name := range strings.FieldsFuncSeq(*without, func(r rune) bool { return r == ',' }) {
		i := slices.IndexFunc(actions, func(a action) bool { return a.name == name })
		if i < 0 {
			t.Fatalf("there is no action named %q", name)
		}
		actions = slices.Delete(actions, i, i+1)
	}
	if *binary == "" {
		*binary = localtest.Build(t)
	}
	next := *seed
	if next == 0 {
		next = rand.Uint64N(1e9)
	}
	for left := *duration; left > 0 && !t.Failed(); left, next = left-roundLength, next+1 {
		t.Run(fmt.Sprint("seed=", next), func(t *testing.T) { runRound(t, actions, next, min(left, roundLength), "") })
	}
	// Gateways that follow no log get a quarter as long again.
	for left := *duration / 4; left > 0 && !t.Failed(); left, next = left-roundLength, next+1 {
		t.Run(fmt.Sprint("stateless,seed=", next), func(t *testing.T) { runRound(t, actions, next, min(left, roundLength), meta.RemoteReplica) })
	}
}

// round is one cluster, and what its workers share.
type round struct {
	ctx      context.Context // ends at the first failure, which is its cause
	fail     context.CancelCauseFunc
	actions  []action
	cluster  *local.Cluster
	stubs    []milvuspb.MilvusServiceClient // one for each gateway
	began    time.Time
	deadline time.Time

	mu     sync.Mutex // guards counts
	counts map[string]int
}

func runRound(t *testing.T, actions []action, seed uint64, length time.Duration, readReplica string) {
	dir, err := os.MkdirTemp(*keep, fmt.Sprintf("tidewater-fuzz-%d-", seed))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(dir)
		}
	})
	policy := sealPolicies[seed%uint64(len(sealPolicies))]
	textNodes := 2 * int(seed%2)
	t.Logf("seed %d, for %v, with TIDEWATER_SEAL=%s and %d text nodes, in %s", seed, length, policy, textNodes, dir)

	r := &round{actions: actions, counts: map[string]int{}}
	r.cluster = localtest.Start(t, local.Options{Dir: dir, Binary: *binary, Meta: 1, Text: textNodes, ReadReplica: readReplica, Env: []string{"TIDEWATER_SEAL=" + policy}})
	for _, address := range r.cluster.Gateways {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), firstattempt.DialOption(),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		r.stubs = append(r.stubs, milvuspb.NewMilvusServiceClient(conn))
	}
	r.ctx, r.fail = context.WithCancelCause(t.Context())
	r.began, r.deadline = time.Now(), time.Now().Add(length)

	var monitor, running sync.WaitGroup
	monitor.Go(r.monitor)
	for i := range *workers {
		running.Go(func() { r.work(fmt.Sprint("w", i), rand.New(rand.NewPCG(seed, uint64(i)))) })
	}
	running.Wait()
	took, failure := r.now(), context.Cause(r.ctx)
	r.fail(nil)
	monitor.Wait()

	t.Log(r.summary())
	if r.counts[promptYetDelayed] > maxPromptYetDelayed {
		failure = errors.Join(failure, fmt.Errorf("%d %s", r.counts[promptYetDelayed], promptYetDelayed))
	}
	// A crash often shows first as a broken connection, so the nodes are checked again.
	if err := errors.Join(r.checkNodes(), failure); err != nil {
		r.saveStacks()
		t.Fatalf("seed %d failed after %v; the logs are in %s\n%v", seed, took.Round(time.Millisecond), filepath.Join(dir, "logs"), err)
	}
}

// now is the clock by which calls are ordered.
func (r *round) now() time.Duration { return time.Since(r.began) }

func (r *round) count(what string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] += n
}

// over reports whether the workers should stop. A round outlasts its deadline until
// every action has run, so that a slow machine does not test less than a fast one.
func (r *round) over() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	untried := slices.ContainsFunc(r.actions, func(a action) bool { return r.counts[a.name] == 0 })
	return r.ctx.Err() != nil || time.Now().After(r.deadline) && !untried
}

func (r *round) summary() string {
	for _, step := range []string{"seal", "compact", "merge"} {
		for _, n := range r.cluster.WithRole("meta") {
			metrics, _ := localtest.Metrics(n) // checkNodes reports a node that does not answer
			r.count("coordinator steps: "+step, int(metrics[fmt.Sprintf(`tidewater_coordinator_steps_total{outcome="done",step=%q}`, step)]))
		}
	}
	var parts []string
	for _, what := range slices.Sorted(maps.Keys(r.counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", what, r.counts[what]))
	}
	return strings.Join(parts, ", ")
}

func (r *round) monitor() {
	for wait.Sleep(r.ctx, time.Second) == nil {
		if r.checkNodes() != nil {
			r.fail(errors.New("a node failed its checks"))
		}
	}
}

var (
	panicLine = regexp.MustCompile(`(?i)panic|fatal error|DATA RACE`)
	// bugCounter matches the metrics that only a bug can raise.
	bugCounter = regexp.MustCompile(`^tidewater_\w*(panics|miscounts|merge_duplicates)_total`)
)

// checkNodes looks for the failures that no answer need show.
func (r *round) checkNodes() error {
	var errs []error
	for _, n := range r.cluster.Nodes {
		log, err := os.ReadFile(filepath.Join(r.cluster.Dir, "logs", n.Name+".log"))
		errs = append(errs, err)
		if found := panicLine.FindIndex(log); found != nil {
			errs = append(errs, fmt.Errorf("%s logged:\n%.2500s", n.Name, log[found[0]:]))
		}
		if !n.Running() {
			errs = append(errs, fmt.Errorf("%s has exited", n.Name))
			continue
		}
		metrics, err := localtest.Metrics(n)
		errs = append(errs, err)
		for series, value := range metrics {
			if value > 0 && bugCounter.MatchString(series) {
				errs = append(errs, fmt.Errorf("%s reports %s = %v", n.Name, series, value))
			}
		}
	}
	return errors.Join(errs...)
}

// saveStacks keeps what is needed to explain a hang, from each node that still answers.
func (r *round) saveStacks() {
	for _, n := range r.cluster.Nodes {
		if stacks, err := localtest.Get(n, "/debug/pprof/goroutine?debug=1"); err == nil {
			os.WriteFile(filepath.Join(r.cluster.Dir, "logs", n.Name+".stacks"), stacks, 0o644)
		}
	}
}
