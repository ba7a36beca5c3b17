package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

const (
	// redialPause is the time between attempts to reach a peer that is down.
	redialPause = 50 * time.Millisecond
	// redialInterest is how long those attempts go on after the last send.
	redialInterest = 2 * time.Second
	// unreachableAfter is longer than etcd takes to notice that a node is dead.
	unreachableAfter = 6 * time.Second
	// maxAnonymous bounds the sockets that have not said who they are. The oldest makes way for a new one.
	maxAnonymous = 1024
)

// Config describes a node's place in the network.
type Config struct {
	Addr    Addr   // where peers reach this node; port 0 picks a free one
	Cluster string // nodes that differ in this refuse each other

	// The rest are optional.
	Versions compat.Range // compat.Supported, unless a test imitates another release
	Listener net.Listener
	TLS      *tls.Config // for both ends of every connection
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// Pressure is asked a few times a second how scarce processor time is, from 0 to 1. Without it, the node batches as if at 1.
	Pressure func() float64
}

// Network is one node's end of all its connections. A node may send to itself.
type Network struct {
	self      Addr
	cluster   string
	boot      uint64                       // differs at each start
	dials     atomic.Uint64                // orders this start's connections
	versions  atomic.Pointer[compat.Range] // those that a peer must share one of
	listener  net.Listener
	tls       *tls.Config
	log       *slog.Logger
	metrics   [len(lanes)]laneMetrics
	handlers  [256]atomic.Pointer[func(Request)]
	urgency   urgency
	coalescer coalescer
	pressure  pressure
	started   time.Time
	relays    atomic.Pointer[func() []Addr]
	partners  sync.Map // of Addr to *partner, for good

	ctx     context.Context // ends at Close, under mu
	cancel  context.CancelCauseFunc
	running sync.WaitGroup

	mu       sync.RWMutex // guards the maps; never taken under a conn's mutex
	outbound map[route]*conn
	inbound  map[route]*conn
	gaps     map[route]time.Duration // see Space
	links    map[Addr]*watchedLink
}

type route struct {
	peer Addr
	lane Lane
}

var errClosed = errors.New("this node is shutting down")

// Listen starts a Network. Calls of a kind that has no handler yet fail with
// failure.Unavailable.
func Listen(cfg Config) (_ *Network, err error) {
	if cfg.Listener == nil {
		if cfg.Listener, err = net.Listen("tcp", string(cfg.Addr)); err != nil {
			return nil, err
		}
	}
	if cfg.Addr == "" || strings.HasSuffix(string(cfg.Addr), ":0") {
		cfg.Addr = Addr(cfg.Listener.Addr().String())
	}
	n := &Network{
		self: cfg.Addr, cluster: cfg.Cluster, boot: rand.Uint64(), started: time.Now(),
		listener: cfg.Listener, tls: cfg.TLS,
		log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), metrics: newMetrics(cfg.Metrics),
		outbound: map[route]*conn{}, inbound: map[route]*conn{}, gaps: map[route]time.Duration{},
		links: map[Addr]*watchedLink{}, coalescer: coalescer{wake: wait.NewSignal()},
	}
	n.pressure.sample = cfg.Pressure
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_processor_pressure", Help: "How scarce processor time is here or at a node that this one calls, from 0 to 1, or 1 while clients have latency to spare. Batching delays grow with it.",
	}, func() float64 { return 1 - n.Slack() })
	n.versions.Store(new(cmp.Or(cfg.Versions, compat.Supported())))
	n.SetRelays(func() []Addr { return nil })
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.running.Go(n.acceptAll)
	n.running.Go(n.watchAll)
	n.running.Go(func() { n.coalescer.run(n.ctx, n.untilFlush) })
	return n, nil
}

// Close breaks every connection, and waits for handlers to return.
func (n *Network) Close() {
	n.mu.Lock()
	n.cancel(errClosed)
	n.mu.Unlock()
	n.listener.Close()
	n.running.Wait()
}

// spawn runs f on a goroutine that Close waits for. It reports false if Close has been called.
func (n *Network) spawn(f func()) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.running.Go(f)
	return true
}

// connTo returns the connection for a route, which may still be dialling.
func (n *Network) connTo(r route) *conn {
	n.mu.RLock()
	c := n.outbound[r]
	n.mu.RUnlock()
	if c != nil {
		return c
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if c = n.outbound[r]; c == nil {
		c = n.startDialling(r, nil)
	}
	return c
}

// startDialling makes a route's connection. Until that is established it
// queues, or refuses if the peer is thought to be down. The caller holds mu.
func (n *Network) startDialling(r route, down error) *conn {
	c := n.newConn(r)
	c.gap.Store(int64(n.gaps[r]))
	if down = cmp.Or(context.Cause(n.ctx), down); down != nil {
		c.refuse(down)
	}
	if n.ctx.Err() != nil {
		return c
	}
	n.outbound[r] = c
	if c.local() {
		n.running.Go(c.runLocal)
	} else {
		n.running.Go(func() { n.runOutbound(c) })
	}
	return c
}

func (n *Network) runOutbound(c *conn) {
	socket, err := n.reach(c)
	if err == nil {
		err = c.run(socket)
	}
	c.close(err)
	n.mu.Lock()
	if delete(n.outbound, c.route); errors.Is(err, ErrSilent) {
		n.startDialling(c.route, err)
	}
	n.mu.Unlock()
	if socket != nil && n.ctx.Err() == nil {
		n.log.Info("connection broke", "peer", c.peer, "lane", c.lane, "error", err)
		n.metrics[c.lane].breaks.Inc()
	}
	c.refuse(err) // last, so that a caller who retries gets a new connection
}

// reach dials until it succeeds, or until nobody is sending any more.
func (n *Network) reach(c *conn) (net.Conn, error) {
	began := time.Now()
	wanted := began
	for attempt := 0; ; attempt++ {
		socket, err := n.connect(c.route, c.dialLimit())
		if err == nil {
			return socket, nil
		}
		if attempt == 0 && errors.Is(err, errRefused) {
			n.log.Warn("peer refused this node", "peer", c.peer, "error", err)
		}
		if unanswered(err) {
			err = fmt.Errorf("%w: %v", ErrSilent, err)
		}
		c.refuse(err)
		c.failing.Store(time.Since(began) >= unreachableAfter)
		if wait.Sleep(n.ctx, redialPause) != nil {
			return nil, errClosed
		}
		if c.wanted.Swap(false) {
			wanted = time.Now()
		} else if time.Since(wanted) > redialInterest {
			return nil, err
		}
	}
}

// unanswered reports whether a dial failed without a word from the peer's machine.
func unanswered(err error) bool {
	var netErr net.Error
	return errors.As(err, &netErr) && netErr.Timeout() ||
		errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, failpoint.ErrInjected)
}

// Unreachable returns the sorted list of the peers that this node needs, and has
// been unable to connect to for several seconds.
func (n *Network) Unreachable() (peers []Addr) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for r, c := range n.outbound {
		if c.failing.Load() {
			peers = append(peers, r.peer)
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// dialLimit is long only while bulk calls are waiting for a peer that is not thought down.
func (c *conn) dialLimit() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lane == Bulk && c.refusal == nil {
		return coldLimit
	}
	return connectLimit
}

func (n *Network) acceptAll() {
	limited := connlimit.Listen(n.listener, connlimit.Limits{Anonymous: maxAnonymous})
	for n.ctx.Err() == nil {
		socket, err := limited.Accept()
		if err != nil {
			if n.ctx.Err() == nil {
				n.log.Warn("cannot accept a connection", "error", err)
				time.Sleep(redialPause)
			}
			continue
		}
		n.running.Go(func() {
			defer socket.Close()
			link, from, err := n.greet(limited, socket)
			if err != nil {
				n.log.Debug("refused a connection", "from", socket.RemoteAddr(), "error", err)
				return
			}
			n.runInbound(from, link)
		})
	}
}

// runInbound serves a connection in place of its route's last one. It lets that
// one finish first, or messages from the two could be handled out of order.
func (n *Network) runInbound(from hello, socket net.Conn) {
	c := n.newConn(from.route)
	c.dialler = from
	defer close(c.finished)
	defer c.close(errClosed)
	n.mu.Lock()
	old := n.inbound[c.route]
	stale := old != nil && old.dialler.boot == from.boot && old.dialler.dial > from.dial
	if !stale {
		n.inbound[c.route] = c
	}
	n.mu.Unlock()
	if stale {
		return // it sat in the kernel's backlog while this node was paused
	}
	if old != nil {
		old.close(errors.New("the peer dialled again"))
		<-old.finished
	}
	c.refuse(c.run(socket))
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.inbound[c.route] == c {
		delete(n.inbound, c.route)
	}
}

// watchAll checks the pulse of every connection, with one timer for them all.
func (n *Network) watchAll() {
	ticks := time.NewTicker(pulseTick)
	defer ticks.Stop()
	var conns []*conn
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticks.C:
		}
		n.urgency.tick()
		ask := n.pressure.weighClients(n.elapsed())
		if n.versions.Load().Oldest < compat.Audited {
			ask = 0
		}
		own := n.pressure.tick()
		n.coalescer.tick(n.flushPeriod() > 0)
		n.mu.RLock()
		conns = slices.AppendSeq(slices.AppendSeq(conns[:0], maps.Values(n.outbound)), maps.Values(n.inbound))
		n.mu.RUnlock()
		for _, c := range conns {
			c.checkPulse()
			c.passOnAsk(ask)
		}
		reportPressures(conns, own)
		clear(conns)
	}
}
