package faults

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

type nodes = []*local.Node

// target chooses a fault's victims when it is about to strike.
type target struct {
	name    string
	victims func(*run) nodes
}

var (
	leader      = target{"shard leader", func(r *run) nodes { return r.rank("stream", shardsLed)[:1] }}
	follower    = target{"stream node", func(r *run) nodes { return r.rank("stream", func(s protocol.Status) int { return -shardsLed(s) })[:1] }}
	coordinator = target{"coordinator", func(r *run) nodes { return r.rank("meta", coordinates)[:1] }}
	metaNode    = target{"other meta node", func(r *run) nodes { return r.rank("meta", coordinates)[1:2] }}
	queryNode   = one("query", "query node")
	indexNode   = one("index", "index node")
	gateway     = one("gateway", "gateway")
	twoReplicas = target{"two log replicas", func(r *run) nodes { return r.rank("stream", shardsLed)[1:3] }}
	everyNode   = target{"every node", (*run).present}
)

func one(role, name string) target {
	return target{name, func(r *run) nodes { return r.shuffled(role)[:1] }}
}

func every(role string) target {
	return target{"every " + role + " node", func(r *run) nodes { return r.shuffled(role) }}
}

func shardsLed(s protocol.Status) int { return len(s.LeaderOf) }

func coordinates(s protocol.Status) int {
	if s.Coordinator {
		return 1
	}
	return 0
}

// present returns the nodes that are part of the cluster.
func (r *run) present() nodes {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n *local.Node) bool { return r.retired[n] })
}

func (r *run) shuffled(role string) nodes {
	list := slices.DeleteFunc(r.WithRole(role), func(n *local.Node) bool { return r.retired[n] })
	r.rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// rank returns a role's nodes, highest score first, and equals in random order.
func (r *run) rank(role string, score func(protocol.Status) int) nodes {
	list, scores := r.shuffled(role), map[*local.Node]int{}
	for _, n := range list {
		status, _ := n.Status(r.Context()) // a silent node scores as an idle one
		scores[n] = score(status)
	}
	slices.SortStableFunc(list, func(a, b *local.Node) int { return cmp.Compare(scores[b], scores[a]) })
	return list
}

func names(list nodes) (names []string) {
	for _, n := range list {
		names = append(names, n.Name)
	}
	return names
}

// kill crashes nodes, all at the same moment.
func (r *run) kill(list ...*local.Node) {
	for _, n := range list {
		if !n.Running() && !r.mayDie[n] && !r.retired[n] {
			r.Errorf("%s crashed; its log ends:\n%s", n.Name, n.LogTail())
		}
		r.mayDie[n] = true
		n.Signal(syscall.SIGKILL)
	}
	for _, n := range list {
		n.Kill()
	}
}

func (r *run) pause(list ...*local.Node) {
	for _, n := range list {
		n.Signal(syscall.SIGSTOP)
	}
	for _, n := range list {
		r.await(n.Name+" to pause", func() bool { return stopped(n) })
	}
}

func (r *run) resume(list ...*local.Node) {
	for _, n := range list {
		n.Signal(syscall.SIGCONT)
	}
}

// stopped reports whether a node is dead or paused.
func stopped(n *local.Node) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID))
	return err != nil || !n.Running() || strings.Contains(string(stat), ") T ")
}

// put sets a failpoint. It gives up once the node has stopped.
func (r *run) put(n *local.Node, point, action string) {
	r.await(n.Name+" to set "+point, func() bool {
		if stopped(n) {
			return true
		}
		request, err := http.NewRequest(http.MethodPut, n.URL("/failpoints/"+point), strings.NewReader(action))
		r.must(err)
		reply, err := r.web.Do(request)
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})
}

// set sets a failpoint until the cluster is healed.
func (r *run) set(n *local.Node, point, action string) {
	r.put(n, point, action)
	r.undo = append(r.undo, func() {
		r.resume(n)
		r.put(n, point, "")
	})
}

// samples returns the values of a node's metrics that start with prefix.
func (r *run) samples(n *local.Node, prefix string) (values []float64) {
	reply, err := r.web.Get(n.URL("/metrics"))
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			values = append(values, value)
		}
	}
	return values
}

// metric adds up such values over nodes.
func (r *run) metric(prefix string, list ...*local.Node) (sum float64) {
	for _, n := range list {
		for _, value := range r.samples(n, prefix) {
			sum += value
		}
	}
	return sum
}

// saveDiagnostics keeps what each node that answers is doing, beside its log.
func (r *run) saveDiagnostics() {
	for _, n := range r.Nodes {
		for suffix, path := range map[string]string{".metrics": "/metrics", ".goroutines": "/debug/pprof/goroutine?debug=1"} {
			if reply, err := r.admin.HTTP().Get(n.URL(path)); err == nil {
				body, _ := io.ReadAll(reply.Body) // part is better than none
				r.must(errors.Join(reply.Body.Close(), os.WriteFile(filepath.Join(r.dir, "logs", n.Name+suffix), body, 0o644)))
			}
		}
	}
}

// watchMachine logs the moments when the machine itself stalls, until stop is
// called. That excuses nothing, but it tells the reader of a failure where to look.
func watchMachine(r *run) (stop func()) {
	file, err := os.Create(filepath.Join(r.dir, "pulse"))
	r.must(err)
	r.Cleanup(func() { r.must(file.Close()) })
	const period, notable = 100 * time.Millisecond, 200 * time.Millisecond
	last := time.Now()
	return repeat(period, func() {
		woke := time.Now()
		_, _ = file.WriteAt([]byte{1}, 0) // only the time matters
		_ = file.Sync()
		if late, sync := woke.Sub(last)-period, time.Since(woke); late+sync > notable {
			r.note("(the machine woke a timer %v late, and took %v to sync a byte)", late.Round(time.Millisecond), sync.Round(time.Millisecond))
		}
		last = time.Now()
	})
}
