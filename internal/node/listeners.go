package node

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// An anonymous connection can hold about 250 KB, in a TLS handshake or in headers.
var (
	statusLimits = connlimit.Limits{Anonymous: 256, Authenticated: 512}
	apiLimits    = connlimit.Limits{Anonymous: 1024, Authenticated: 8192}
	// Every node of the cluster may hold a connection to etcd.
	etcdLimits = connlimit.Limits{Anonymous: 1024, Authenticated: 1 << 16}
)

// A port is reported as a problem for floodedFor after it last closed a connection to make room.
const floodedFor = 10 * time.Second

// listeners limits the connections of a node's ports, and reports the ones that are full.
type listeners struct {
	metrics prometheus.Registerer

	mu     sync.Mutex // guards byPort
	byPort map[string]*connlimit.Listener
}

func (s *listeners) limit(port string, bare net.Listener, limits connlimit.Limits) *connlimit.Listener {
	l := connlimit.Listen(bare, limits)
	promauto.With(s.metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "tidewater_evicted_connections_total", Help: "Connections closed to make room for newer ones.",
		ConstLabels: prometheus.Labels{"port": port},
	}, func() float64 { return float64(l.Evictions()) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byPort == nil {
		s.byPort = map[string]*connlimit.Listener{}
	}
	s.byPort[port] = l
	return l
}

func (s *listeners) problems() (problems []protocol.Problem) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, port := range slices.Sorted(maps.Keys(s.byPort)) {
		if s.byPort[port].EvictedWithin(floodedFor) {
			problems = append(problems, protocol.Problem{
				Kind:   "too_many_connections",
				Detail: fmt.Sprintf("the %s port has more connections than it allows, and is closing the oldest", port),
			})
		}
	}
	return problems
}
