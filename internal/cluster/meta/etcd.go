package meta

import (
	"context"
	"errors"
	"net"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// startPoll is how often a starting member, or its sponsor, checks on it.
const startPoll = 10 * time.Millisecond

// etcd is one incarnation of the embedded member.
type etcd struct {
	*embed.Etcd
	api       *grpc.Server
	stopPeers func()
	failed    context.Context // ends at a fatal error, which is its cause
}

// peerURL returns where the other members will reach this one's next incarnation.
func (s *Server) peerURL() (url.URL, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(s.Bind, strconv.Itoa(s.PeerPort)))
	if err != nil {
		return url.URL{}, err
	}
	host, _, _ := net.SplitHostPort(s.Addr)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	public, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(host, port))
	return url.URL{Scheme: s.Guard.Scheme(), Host: public.String()}, errors.Join(err, listener.Close())
}

// startEtcd starts etcd on an empty folder, and waits until it is a voter with
// a leader. With a token it founds the cluster; without, it joins.
func (s *Server) startEtcd(ctx context.Context, peerURL url.URL, cluster, token string) (*etcd, error) {
	failed, fail := context.WithCancelCause(context.Background())
	cfg := etcdConfig(fatalHook{fail})
	cfg.Name, cfg.Dir = s.Addr, s.scratchDir()
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = nil, []url.URL{peerURL} // see servePeers
	cfg.AdvertiseClientUrls = []url.URL{{Scheme: s.Guard.Scheme(), Host: s.Addr}}
	cfg.InitialCluster, cfg.InitialClusterToken = cluster, token
	cfg.MaxLearners = len(s.Members)
	if s.Guard != nil {
		file := func(name string) string { return filepath.Join(s.Guard.Dir, name) }
		cfg.PeerTLSInfo = transport.TLSInfo{
			CertFile: file(auth.NodeFile), KeyFile: file(auth.NodeKeyFile), TrustedCAFile: file(auth.CAFile),
			ClientCertAuth: true, ServerName: auth.PeerName, SkipClientSANVerify: true,
		}
	}
	if token == "" {
		cfg.ClusterState = embed.ClusterStateFlagExisting
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(s.Bind, peerURL.Port()))
	if err != nil {
		return nil, err
	}
	var started *embed.Etcd
	var startErr error
	if !runUnlessFailed(failed, func() { started, startErr = embed.StartEtcd(cfg) }) {
		s.abandon(cfg.Dir)
		return nil, errors.Join(context.Cause(failed), listener.Close())
	}
	if startErr != nil {
		return nil, errors.Join(startErr, listener.Close())
	}
	e := &etcd{started, v3rpc.Server(started.Server, nil, nil), s.servePeers(started, listener), failed}
	voting := false
	finished := runUnlessFailed(failed, func() { voting = e.awaitVoting(ctx, token != "") })
	if !finished || !voting {
		s.closeEtcd(e)
		return nil, errors.Join(errors.New("etcd did not become a voter"), context.Cause(failed))
	}
	allocateDatabase(cfg.Dir) // Only now, since a learner may replace its database with the leader's.
	return e, nil
}

// runUnlessFailed runs a call into etcd, and reports whether it returned before a fatal error. After one it may never return.
func runUnlessFailed(failed context.Context, call func()) bool {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		call()
	}()
	select {
	case <-returned:
		return true
	case <-failed.Done():
		return false
	}
}

// awaitVoting reports whether the member became a voter before ctx ended.
func (e *etcd) awaitVoting(ctx context.Context, founder bool) bool {
	for !e.voting() {
		if founder && e.Server.Leader() == 0 {
			e.campaign(ctx)
		}
		if wait.Sleep(ctx, startPoll) != nil {
			return false
		}
	}
	return true
}

func etcdConfig(onFatal fatalHook) *embed.Config {
	cfg := embed.NewConfig()
	cfg.ListenClientUrls = nil // the Server listens, whether or not etcd is running
	cfg.UnsafeNoFsync = true   // safe here: no member ever reads its disk after a restart
	// The strict check refuses changes for 5 s after any member connects. A
	// quorum lost without it is only a new generation.
	cfg.StrictReconfigCheck = false
	cfg.TickMs, cfg.ElectionMs = 200, 1000 // the fewest heartbeats that etcd allows
	cfg.BackendBatchInterval = time.Second
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModeRevision, "1000"
	cfg.WarningUnaryRequestDuration = heartbeat
	// etcd reports every departed member several times a second. What matters
	// is logged by the Server, and a fatal error still says why.
	quiet := zap.NewProductionConfig()
	quiet.Level.SetLevel(zap.DPanicLevel)
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.Must(quiet.Build(zap.WithFatalHook(onFatal), zap.WithPanicHook(onFatal))))
	return cfg
}

// campaign spares a lone founder its election timeout.
func (e *etcd) campaign(ctx context.Context) {
	id := uint64(e.Server.MemberID())
	e.Server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &id, To: &id})
}

func (e *etcd) voting() bool {
	select {
	case <-e.Server.ReadyNotify():
		self := e.Server.Cluster().Member(e.Server.MemberID())
		return self != nil && !self.IsLearner
	default:
		return false
	}
}

func (e *etcd) leads() bool { return e.Server.Leader() == e.Server.MemberID() }

func (e *etcd) voters() (n int) {
	for _, member := range e.Server.Cluster().Members() {
		if !member.IsLearner {
			n++
		}
	}
	return n
}

// replace removes the members that have the learner's name, adds it, and
// returns the new member list in the form of etcd's initial-cluster setting.
func (e *etcd) replace(ctx context.Context, learner *membership.Member) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*heartbeat)
	defer cancel()
	for _, member := range e.Server.Cluster().Members() {
		if member.Name == learner.Name {
			if _, err := e.Server.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return "", err
			}
		}
	}
	members, err := e.Server.AddMember(ctx, *learner)
	var cluster []string
	for _, member := range members {
		cluster = append(cluster, member.Name+"="+member.PeerURLs[0])
	}
	return strings.Join(cluster, ","), err
}

// promote makes a learner a voter as soon as etcd finds that it has caught up.
func (e *etcd) promote(ctx context.Context, learner types.ID) {
	for wait.Sleep(ctx, startPoll) == nil && e.leads() {
		attempt, cancel := context.WithTimeout(ctx, heartbeat)
		e.Server.PromoteMember(attempt, uint64(learner))
		cancel()
		if member := e.Server.Cluster().Member(learner); member == nil || !member.IsLearner {
			return
		}
	}
}

// closeEtcd stops an incarnation. One that has failed cannot be waited for, so it is cut off from
// its clients and peers, and those of its goroutines that need the failed one stay blocked.
func (s *Server) closeEtcd(e *etcd) {
	stopped := runUnlessFailed(e.failed, e.Server.HardStop) // a graceful stop would wait for peers that may be gone
	if stopped {
		e.api.Stop()
		e.stopPeers()
		e.Close()
		return
	}
	e.Server.PauseSending()
	e.stopPeers()
	go e.api.Stop() // It closes the connections, and then waits for their calls.
	s.abandon(e.Config().Dir)
}

// abandon leaves the folder of an incarnation that has failed.
func (s *Server) abandon(dir string) {
	freeLog(dir)
	s.abandoned.Add(1)
}
