package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

func TestAWatcherFollowsNodesThatStopRestartAndJoin(t *testing.T) {
	var nodes, cpu atomic.Int64 // a negative cpu is no answer
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/members":
			var members []meta.Member
			for i := range nodes.Load() {
				members = append(members, meta.Member{Roles: []string{"query"}, Cores: 2, Alive: true, StatusURL: fmt.Sprintf("http://%s/%d/status", r.Host, i)})
			}
			fmt.Fprint(w, jsonText(members))
		case cpu.Load() >= 0:
			fmt.Fprintln(w, cpuMetric, cpu.Load())
		}
	}))
	defer server.Close()
	nodes.Store(1)
	target, err := Discover(t.Context(), auth.Caller{}, server.Listener.Addr().String())
	if err != nil || target.Cores != 2 {
		t.Fatalf("found %d cores: %v", target.Cores, err)
	}
	w := watcher{target: target}
	for _, step := range []struct {
		story              string
		nodes, cpu         int64
		read, unread, more int
		busy               bool
	}{
		{"at first", 1, 100, 1, 0, 0, false},
		{"stopped", 1, -1, 0, 1, 0, false},
		{"restarted", 1, 3, 1, 0, 0, true},
		{"two join", 3, 3, 1, 0, 4, false},
		{"and are read", 3, 3, 3, 0, 4, false},
	} {
		nodes.Store(step.nodes)
		cpu.Store(step.cpu)
		c := w.read(t.Context())
		if u := total(c.roles); int(u.Processes) != step.read || c.unread != step.unread || c.coresJoined != step.more || u.Cores > 0 != step.busy {
			t.Errorf("%s: %+v", step.story, c)
		}
	}
}

func TestAWatcherReadsACrowdInTurns(t *testing.T) {
	w, now := watcher{}, time.Now()
	for i := range 1000 {
		w.target.Processes = append(w.target.Processes, Process{Role: []string{"gateway", "query"}[min(i, 1)]})
		w.known = append(w.known, watched{last: reading{at: now}, rated: i != 1})
	}
	reads := map[int]int{}
	for w.turn = range 4 {
		for _, i := range w.due(now) {
			reads[i]++
		}
	}
	if len(reads) != 1000 || reads[0] != 4 || reads[1] != 4 || reads[2] != 1 || len(w.due(now.Add(time.Minute))) != 1000 {
		t.Errorf("%d were read: the gateway %d times, a new node %d and another %d", len(reads), reads[0], reads[1], reads[2])
	}
}

func TestAPausedProcessDoesNotSeemToRepeatAllItsWork(t *testing.T) {
	var k watched
	for second, w := range []work{{told: true, rewritten: 1000}, {}, {told: true, rewritten: 1010}} {
		k.take(reading{at: time.Unix(int64(1+second), 0), cpu: 5, work: w})
	}
	if k.usage.Rewritten != 10 {
		t.Errorf("it rewrote %v rows in the last second, want 10", k.usage.Rewritten)
	}
}
