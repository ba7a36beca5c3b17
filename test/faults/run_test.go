package faults

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

const (
	// hold is how long a fault lasts: beyond promise 9's longest time, so that
	// service must resume without the node.
	hold = 3500 * time.Millisecond
	// calm is the time under load between a recovery and the next fault.
	calm = time.Second
	// recoveryTime is how long a healed cluster may take to serve again.
	recoveryTime = time.Minute
	// outageLimit is the longest that queries and writes may stop when what
	// they do not depend on is gone. It is promise 9's longest time.
	outageLimit = 3 * time.Second
)

// run is one scenario's cluster, its load, and what is wrong with it just now.
type run struct {
	*testing.T
	*local.Cluster
	dir    string
	admin  auth.Caller
	web    *http.Client // for status ports
	load   *checker.Recorder
	others []*checker.Recorder // of further collections
	s3     *s3Setting          // or nil
	rand   *rand.Rand
	faults int
	// goesOn names the faults through which queries and writes must go on.
	goesOn []string
	// prompt names the faults through which promise 14's limits on latency must hold.
	prompt []string
	// slowFailovers names the faults that may break promise 9 while bug 184 is open.
	slowFailovers []string

	current checker.Fault
	undo    []func()
	mayDie  map[*local.Node]bool // any other node that exits has crashed
	retired map[*local.Node]bool // healing leaves these down
}

// perform plays a scenario, then crashes every node to see what was durable,
// and checks the record.
func perform(t *testing.T, s scenario, totals *totals) {
	name := fnv.New64()
	name.Write([]byte(s.name))
	r := &run{T: t, rand: rand.New(rand.NewPCG(*seed, name.Sum64())), mayDie: map[*local.Node]bool{}, retired: map[*local.Node]bool{}}
	r.start(s)
	defer r.check(s, totals)
	defer watchMachine(r)()
	if s.s3 {
		r.addCollections()
	}
	time.Sleep(calm)
	s.play(r)
	for n := range r.retired {
		r.mayDie[n] = true
	}
	clear(r.retired) // those that left come back, with the disks that they had
	r.suffer(0, restartEverything)
	r.checkLocks()
}

func (r *run) start(s scenario) {
	r.must(os.MkdirAll(*keep, 0o755))
	dir, err := os.MkdirTemp(*keep, s.name+"-")
	r.must(err)
	r.dir = dir
	r.Cleanup(r.tidy)
	if s.before != nil {
		s.before(r)
	}
	s.options.Dir, s.options.Binary = dir, *binary
	s.options.Env = []string{"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=" + cmp.Or(s.seal, tinySeals), "GOMAXPROCS=2", "TIDEWATER_EXIT_ON_PANIC=1"}
	if s.noVectorCache {
		s.options.Env = append(s.options.Env, "TIDEWATER_VECTOR_CACHE_MB=0")
	}
	if s.s3 {
		r.startS3(&s.options)
	}
	if *secure {
		s.options.Security = filepath.Join(dir, "security")
		r.must(auth.Create(s.options.Security, nil))
	}
	r.admin, err = auth.CallerIn(s.options.Security, auth.Admin)
	r.must(err)
	r.web = r.admin.HTTP()
	r.web.Timeout = time.Second
	ctx, cancel := context.WithTimeout(r.Context(), 2*recoveryTime)
	defer cancel()
	r.Cluster, err = local.Start(ctx, s.options)
	r.must(err)
	r.Cleanup(func() { r.kill(r.Nodes...) })
	r.load, err = checker.Record(ctx, checker.Config{
		Gateways: r.Gateways, Caller: r.admin, Seed: r.rand.Uint64(), Rows: s.rows, Shards: s.shards, Slowdown: s.slowdown, TightBounds: s.tightBounds,
		Workloads: s.workloads, Command: r.command(s.options.Security), Scratch: filepath.Join(dir, "backups"),
	})
	r.must(err)
}

func (r *run) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// note logs with both clocks: the history's, and the one in the nodes' logs.
func (r *run) note(format string, args ...any) {
	r.Helper()
	r.Logf("%7.3fs %s %s", r.load.Now().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *run) tidy() {
	if r.Failed() {
		r.Logf("the history and logs are in %s; -seed %d", r.dir, *seed)
	} else {
		r.must(os.RemoveAll(r.dir))
	}
}

// overlapMark joins the names of faults that are in force together.
const overlapMark = " + "

// suffer injects faults one after another, holds them, heals them all, and audits.
func (r *run) suffer(hold time.Duration, faults ...fault) {
	r.checkDuplicates() // before a gateway's count dies with it
	victims := r.choose(faults)
	r.current = checker.Fault{From: r.load.Now(), Single: len(faults) == 1 && faults[0].single}
	for i, f := range faults {
		if i > 0 {
			r.current.Name += overlapMark
			time.Sleep(time.Duration(r.rand.Int64N(int64(time.Second))))
		}
		r.current.Name += f.name
		r.note("%s %v", f.name, names(victims[i]))
		r.spare(victims[i])
		f.strike(r, victims[i])
		r.faults++
	}
	r.current.Struck = cmp.Or(r.current.Struck, r.load.Now()) // a strike that lingers has set it
	time.Sleep(hold)
	r.heal()
	r.current.Until = r.load.Now()
	r.load.Note(r.current)
	r.current = checker.Fault{}
}

// choose picks victims for each fault, apart from the others' where it can.
func (r *run) choose(faults []fault) (victims [][]*local.Node) {
	for _, f := range faults {
		taken := slices.Concat(victims...)
		chosen := f.victims(r)
		for try := 0; try < 3 && len(chosen) == 1 && slices.Contains(taken, chosen[0]); try++ {
			chosen = f.victims(r)
		}
		victims = append(victims, chosen)
	}
	return victims
}

// spare leaves a lone victim's own gaps out of the count, if it is a gateway.
func (r *run) spare(victims []*local.Node) {
	if g := slices.Index(r.WithRole("gateway"), victims[0]); g >= 0 && len(victims) == 1 {
		r.current.Gateways = append(r.current.Gateways, g)
	}
}

// heal ends every fault, waits until every node is ready, and reads back every row.
func (r *run) heal() {
	if r.current.Healed == 0 {
		r.current.Healed = r.load.Now()
	}
	r.note("healing")
	r.release()
	r.await("every node to be ready", func() bool { return r.revive(r.present()...) })
	clear(r.mayDie)
	ctx, cancel := context.WithTimeout(r.Context(), recoveryTime)
	defer cancel()
	if err := r.audit(ctx); err != nil {
		r.Fatalf("BROKEN %v: no service after %q was healed: %v", r.stuck(), r.current.Name, err)
	}
	r.note("audited")
	r.checkDuplicates()
	time.Sleep(calm)
}

// audit reads back every row of every recorded collection.
func (r *run) audit(ctx context.Context) error {
	err := r.load.Audit(ctx)
	for _, other := range r.others {
		if err == nil {
			err = other.Audit(ctx)
		}
	}
	return err
}

// release wakes paused nodes, and undoes what else can be undone.
func (r *run) release() {
	r.resume(r.Nodes...)
	undos := r.undo
	r.undo = nil
	for _, undo := range undos {
		undo()
	}
}

// revive starts those of the nodes that are down, and reports whether all are ready.
func (r *run) revive(nodes ...*local.Node) bool {
	for _, n := range nodes {
		r.relaunch(n)
	}
	return !slices.ContainsFunc(nodes, func(n *local.Node) bool { return !r.ready(n) })
}

func (r *run) relaunch(n *local.Node) {
	if !n.Running() {
		if !r.mayDie[n] {
			r.Errorf("%s crashed; its log ends:\n%s", n.Name, n.LogTail())
		}
		r.must(r.Launch(n))
		delete(r.mayDie, n)
	}
}

func (r *run) ready(n *local.Node) bool {
	status, err := n.Status(r.Context())
	return err == nil && status.Ready
}

// await waits for something that a healthy cluster must come to.
func (r *run) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(recoveryTime); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("BROKEN %v: waited %v for %s during %q; not ready: %v",
				r.stuck(), recoveryTime, what, r.current.Name, names(slices.DeleteFunc(r.present(), r.ready)))
		}
	}
}

// stuck returns the promises that a cluster breaks by not recovering.
func (r *run) stuck() checker.Promises {
	if r.current.BadDisk {
		return checker.Recovery | checker.OldDisks
	}
	return checker.Recovery
}
