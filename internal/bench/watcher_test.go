package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/meta"
)

func TestAWatcherFollowsNodesThatStopRestartAndJoin(t *testing.T) {
	var nodes, cpu atomic.Int64 // a negative cpu is no answer
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/members":
			var members []meta.Member
			for i := range nodes.Load() {
				members = append(members, meta.Member{Roles: []string{"query"}, Alive: true, StatusURL: fmt.Sprintf("http://%s/%d/status", r.Host, i)})
			}
			fmt.Fprint(w, jsonText(members))
		case strings.HasSuffix(r.URL.Path, "/status"):
			fmt.Fprint(w, `{"cores": 2}`)
		case cpu.Load() >= 0:
			fmt.Fprintln(w, cpuMetric, cpu.Load())
		}
	}))
	defer server.Close()
	nodes.Store(1)
	target, err := Discover(t.Context(), access.Caller{}, server.Listener.Addr().String())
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
