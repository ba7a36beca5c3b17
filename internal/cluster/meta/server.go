package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	// seekPause is the time between a seeking member's looks at the others.
	seekPause = 50 * time.Millisecond
	// leaderlessLimit is how long a member waits for a leader before it gives
	// up on its generation: time for two elections at their slowest.
	leaderlessLimit = 4 * time.Second
	// checkGenerationEvery is the longest time between a voter's looks for a newer generation.
	// Each makes several requests to the store, and may take checkGenerationLimit.
	checkGenerationEvery, checkGenerationLimit = 5 * time.Second, 10 * time.Second
	// The pause after a fatal error doubles from failurePause while they follow one another,
	// since each leaves some memory behind.
	failurePause, maxFailurePause = 250 * time.Millisecond, time.Minute
	// maxAbandoned is how many incarnations may fail before the member stops for good. Each keeps
	// about 2 MB of memory, its database file and 10 GB of addresses until the process ends.
	maxAbandoned = 64
)

// ServerConfig describes an embedded etcd member.
type ServerConfig struct {
	Addr     string   // host:port to serve clients on; one of Members
	Members  []string // the same list on every node, and the endpoints for Join
	Bind     string   // the host to listen on, if not Addr's
	PeerPort int      // for Raft between members; 0 picks a free one at each start
	Dir      string   // scratch: its subfolder "etcd" is erased at each start
	Store    blob.Store
	Cluster  string      // the ID in Store
	Guard    *auth.Guard // nil for no TLS
	Log      *slog.Logger

	// LoopbackOnly refuses requests that are addressed to any other host.
	LoopbackOnly bool
	// Limit puts limits on the connections of clients. If it is nil, they have those of the port between members.
	Limit func(net.Listener) *connlimit.Listener
}

// Server is an embedded etcd member.
//
// It cannot know whether its disk is old, so it never reads it. Each start is a
// new member that replaces the last one, as a learner until it has caught up.
// When no quorum is left to let it in, and a majority of the members say so,
// one of them founds a new, empty cluster: a generation. The generations are a
// ledger in the object store, which picks the founder. Fewer members can found
// one only after LetMinorityFound.
type Server struct {
	ServerConfig
	generations *blob.Ledger
	peers       *http.Client
	admitting   chan struct{} // held while a learner is let in: one at a time
	stop        func()
	abandoned   atomic.Int64 // how many incarnations have failed

	mu         sync.Mutex // guards the rest
	problem    error      // see Problem
	generation uint64     // the one being founded, joined or served; 0 while seeking
	voter      *etcd      // set once caught up and voting
}

// StartServer starts a member, which runs until ctx ends or Close is called.
// It returns once it is listening.
func StartServer(ctx context.Context, cfg ServerConfig) (*Server, error) {
	if !slices.Contains(cfg.Members, cfg.Addr) {
		return nil, fmt.Errorf("this node's etcd address %s is not among the members %v", cfg.Addr, cfg.Members)
	}
	host, port, _ := net.SplitHostPort(cfg.Addr)
	cfg.Bind = cmp.Or(cfg.Bind, host)
	listener, err := net.Listen("tcp", net.JoinHostPort(cfg.Bind, port))
	if err != nil {
		return nil, err
	}
	s := &Server{
		ServerConfig: cfg,
		generations:  blob.NewLedger(cfg.Store, generationsFolder),
		peers:        peerClient(cfg.Guard),
		admitting:    make(chan struct{}, 1),
	}
	// With TLS, only a client that has shown a node's certificate gets as far as a request.
	front := &http.Server{
		Handler: connlimit.Authenticating(s.routes()), Protocols: new(http.Protocols),
		ReadHeaderTimeout: time.Minute, MaxHeaderBytes: connlimit.MaxHeaderBytes,
	}
	if cfg.LoopbackOnly {
		front.Handler = auth.RequireLoopbackHost(front.Handler)
	}
	limited := connlimit.Listen(listener, peerLimits)
	if cfg.Limit != nil {
		limited = cfg.Limit(listener)
	}
	front.ConnContext = limited.ConnContext
	front.ErrorLog = slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug)
	front.Protocols.SetHTTP1(true)
	front.Protocols.SetHTTP2(true)
	front.Protocols.SetUnencryptedHTTP2(true)
	s.stop = background(ctx, func(ctx context.Context) {
		defer background(ctx, func(context.Context) { front.Serve(limited.Secure(cfg.Guard.Peer(), "h2", "http/1.1")) })()
		defer front.Close()
		s.run(ctx)
	})
	return s, nil
}

// Close stops the member and waits for it.
func (s *Server) Close() { s.stop() }

// Ready reports whether the member has caught up, votes and has a leader.
func (s *Server) Ready() bool {
	_, voter := s.state()
	return voter != nil && voter.Server.Leader() != 0
}

// Problem returns the trouble with its disk, or the fatal error, that keeps the member from serving, or nil.
func (s *Server) Problem() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.problem
}

func (s *Server) setProblem(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.problem = err
}

func (s *Server) state() (uint64, *etcd) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.generation, s.voter
}

func (s *Server) setState(generation uint64, voter *etcd) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.generation, s.voter = generation, voter
}

// routes serves etcd's gRPC API, only from a voter, beside the members' own two calls.
func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+standingPath, s.serveStanding)
	mux.HandleFunc("POST "+admitPath, s.serveAdmit)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if _, voter := s.state(); voter != nil && strings.HasPrefix(r.URL.Path, "/etcdserverpb.") {
			voter.api.ServeHTTP(w, r)
		} else {
			http.Error(w, "this etcd member is not serving", http.StatusServiceUnavailable)
		}
	})
	return mux
}

// ErrGaveUp is the Problem of a member that has met too many fatal errors.
var ErrGaveUp = errors.New("it has failed too often")

var errKeepSeeking = errors.New("no cluster to join, and no majority to found one")

func (s *Server) run(ctx context.Context) {
	pause := failurePause
	for ctx.Err() == nil {
		began := time.Now()
		generation, member, err := s.seek(ctx)
		if err == nil {
			s.Log.Info("etcd member is serving", "generation", generation)
			s.setState(generation, member)
			err = s.serve(ctx, generation, member)
		}
		s.setState(0, nil)
		if member != nil {
			s.closeEtcd(member)
		}
		if s.abandoned.Load() >= maxAbandoned {
			s.Log.Error("etcd member has failed too often, and will not start again until this node is restarted", "error", err)
			s.setProblem(fmt.Errorf("%w: %w", ErrGaveUp, err))
			<-ctx.Done() // The port goes on saying that this member is not serving.
		}
		switch {
		case errors.Is(err, errKeepSeeking) || ctx.Err() != nil:
		case errors.Is(err, errScratch):
			if !errors.Is(s.Problem(), errScratch) {
				s.Log.Warn("etcd member is waiting for its disk", "error", err)
			}
			s.setProblem(err)
			_ = wait.Sleep(ctx, 4*seekPause)
		case errors.Is(err, errFatal):
			s.Log.Error("etcd member has failed, and will start afresh", "error", err)
			s.setProblem(err)
			if time.Since(began) > maxFailurePause {
				pause = failurePause
			}
			_ = wait.Sleep(ctx, pause)
			pause = min(2*pause, maxFailurePause)
		default:
			s.Log.Warn("etcd member is starting afresh", "error", err)
			_ = wait.Sleep(ctx, 4*seekPause)
		}
		_ = wait.Sleep(ctx, seekPause)
	}
}

// seek makes one attempt to become a voter.
func (s *Server) seek(ctx context.Context) (uint64, *etcd, error) {
	// The order matters. A founder shows its generation before it publishes it,
	// so whoever read that generation here will find the founder in the survey.
	short, cancel := context.WithTimeout(ctx, leaderlessLimit)
	last, own, storeErr := newestOwn(short, s.generations, s.Members)
	cancel()
	others := s.survey(ctx)
	leader, found := decide(others, own, len(s.Members))
	if leader == nil && !found && storeErr == nil && s.minorityMayFound(ctx, own) {
		_, found = decide(others, own, 1)
	}
	if leader != nil || found {
		if err := s.prepareScratch(); err != nil {
			return 0, nil, err
		}
		s.setProblem(nil)
	}
	switch {
	case leader != nil:
		s.setState(leader.Generation, nil)
		member, err := s.join(ctx, leader.Addr)
		return leader.Generation, member, err
	case storeErr != nil:
		return 0, nil, storeErr
	case found:
		member, err := s.found(ctx, last+1)
		return last + 1, member, err
	}
	return 0, nil, errKeepSeeking
}

// decide returns the leader to join, or else whether to found a generation.
// Founding takes a majority of seekers, ourselves included: otherwise a member
// that was merely cut off would depose a healthy cluster, again and again.
func decide(others []standing, latest uint64, members int) (leader *standing, found bool) {
	seekers, busy := 1, false
	for i, other := range others {
		switch {
		case other.Generation == 0:
			seekers++
		case other.Generation < latest:
		case other.Leads && (leader == nil || other.Generation > leader.Generation):
			leader = &others[i]
		default:
			busy = true
		}
	}
	return leader, leader == nil && !busy && seekers > members/2
}

func (s *Server) found(ctx context.Context, generation uint64) (*etcd, error) {
	s.setState(generation, nil)
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	token := newToken(generation, s.Addr)
	if err := s.generations.Publish(ctx, generation, []byte(token)); errors.Is(err, blob.ErrExists) {
		return nil, errKeepSeeking
	} else if err != nil {
		return nil, err
	}
	_ = s.generations.Duplicate(ctx) // the generation stands, with a spare or without
	peerURL, err := s.peerURL()
	if err != nil {
		return nil, err
	}
	return s.startEtcd(ctx, peerURL, s.Addr+"="+peerURL.String(), token)
}

// serve watches over a voter, and returns when it is of no more use.
func (s *Server) serve(ctx context.Context, generation uint64, member *etcd) error {
	const tick = heartbeat / 2
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	checked := time.Now()
	// The store may be slow, so it is read beside this loop.
	check, superseded := make(chan struct{}), make(chan struct{})
	defer background(ctx, func(ctx context.Context) {
		if s.awaitNewerGeneration(ctx, generation, check) {
			close(superseded)
		}
	})()
	// Counting ticks leaves out any time for which this process was paused.
	for leaderless := time.Duration(0); leaderless < leaderlessLimit; leaderless += tick {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-member.Server.StopNotify():
			return errors.New("etcd stopped")
		case <-member.failed.Done():
			return context.Cause(member.failed)
		case <-superseded:
			return errors.New("a newer generation was founded")
		case <-ticks.C:
		}
		if member.Server.Leader() != 0 {
			leaderless = 0
		}
		// A cluster that lacks members can keep a quorum while a majority founds another.
		// So can a whole one, if it was cut off from everything and taken for lost.
		voters := 0
		if !runUnlessFailed(member.failed, func() { voters = member.voters() }) {
			return context.Cause(member.failed)
		}
		if voters >= len(s.Members) && time.Since(checked) < checkGenerationEvery {
			continue
		}
		select {
		case check <- struct{}{}:
			checked = time.Now()
		default: // The last check is still under way.
		}
	}
	return errors.New("etcd has no leader")
}

// awaitNewerGeneration reads the ledger whenever check says so. It returns true once that has a newer generation, and false if ctx ends.
func (s *Server) awaitNewerGeneration(ctx context.Context, generation uint64, check <-chan struct{}) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-check:
		}
		if s.superseded(ctx, generation) {
			return true
		}
	}
}

func (s *Server) superseded(ctx context.Context, generation uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, checkGenerationLimit)
	defer cancel()
	_, own, _ := newestOwn(ctx, s.generations, s.Members)
	return own > generation
}
