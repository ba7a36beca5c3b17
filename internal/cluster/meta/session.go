package meta

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// redialPause is the wait before trying the next endpoint. Every node must be
// back in a rebuilt etcd well within a heartbeat, when the election opens.
const redialPause = 100 * time.Millisecond

// session is the goroutine behind a Client. It talks to one etcd member at a
// time, and meets every failure in the same way: go to the next member, renew
// or register, read everything again, and watch from there. A rebuilt etcd,
// with its new cluster ID and small revisions, is then hardly a special case.
//
// etcd's own client would spread requests over all members and keep a stream to
// a paused one open, so that a third of the nodes would lose their leases with it.
type session struct {
	*Client
	endpoints []string
	secure    *tls.Config // or nil

	cluster uint64    // the ID of the etcd last reached
	since   time.Time // when it was first reached
	lease   int64

	// Of the current connection:
	endpoint string
	conn     *grpc.ClientConn
	kv       clientv3.KV
	mirror   mirror
}

func (s *session) run(ctx context.Context) {
	if len(s.endpoints) == 0 {
		s.log.Error("no etcd endpoints were given")
		return
	}
	for turn := rand.IntN(len(s.endpoints)); ctx.Err() == nil; turn++ {
		s.endpoint, s.mirror = s.endpoints[turn%len(s.endpoints)], mirror{}
		if err := s.attend(ctx); s.mirror.revision > 0 && ctx.Err() == nil {
			s.log.Warn("lost etcd member", "endpoint", s.endpoint, "error", err)
		}
		_ = wait.Sleep(ctx, redialPause)
	}
}

// attend uses one connection until something goes wrong.
func (s *session) attend(ctx context.Context) (err error) {
	creds := insecure.NewCredentials()
	if s.secure != nil {
		creds = credentials.NewTLS(s.secure)
	}
	addr := strings.TrimPrefix(strings.TrimPrefix(s.endpoint, "http://"), "https://")
	s.conn, err = grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(creds), grpc.WithNoProxy())
	if err != nil {
		return err
	}
	defer s.conn.Close()
	defer s.leaveIfDone(ctx)
	s.kv = clientv3.NewKVFromKVClient(pb.NewKVClient(s.conn), nil)
	ctx = clientv3.WithRequireLeader(ctx)
	if err := s.step(ctx, s.register); err != nil {
		return err
	}
	if err := s.load(ctx); err != nil {
		return err
	}
	return s.follow(ctx)
}

// follow applies changes, renews the lease, and writes what the node wants written.
func (s *session) follow(ctx context.Context) error {
	changes, broken := make(chan *pb.WatchResponse), make(chan error, 1)
	from := s.mirror.revision + 1
	defer background(ctx, func(ctx context.Context) { broken <- watch(ctx, s.conn, s.self, from, changes) })()
	beats := time.NewTicker(heartbeat)
	defer beats.Stop()
	for {
		if err := s.step(ctx, s.write); err != nil {
			return err
		}
		if err := s.step(ctx, s.retire); err != nil {
			return err
		}
		if err := s.step(ctx, s.forgetDead); err != nil {
			return err
		}
		if err := s.step(ctx, s.showQuorum); err != nil {
			return err
		}
		select {
		case err := <-broken:
			return err
		case change := <-changes:
			s.apply(change)
			if _, revoked := s.mirror.missing[s.self.Name]; revoked {
				if err := s.step(ctx, s.register); err != nil {
					return err
				}
			}
		case <-s.wake:
		case <-beats.C:
			if err := s.step(ctx, s.renew); err != nil {
				return err
			}
			s.buryMissing()
		}
	}
}

// step makes some requests under one time limit. Link failpoints cut a node off
// from etcd as they do from its peers.
func (s *session) step(ctx context.Context, requests func(context.Context) error) error {
	out, _ := failpoint.Link("to", s.endpoint)
	in, _ := failpoint.Link("from", s.endpoint)
	if out || in {
		return failpoint.ErrInjected
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	return requests(ctx)
}

var errNoLease = errors.New("etcd does not hold this node's lease")

func (s *session) renew(ctx context.Context) error {
	sent := time.Now()
	stream, err := pb.NewLeaseClient(s.conn).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	stream.Send(&pb.LeaseKeepAliveRequest{ID: s.lease}) // Recv reports any failure
	stream.CloseSend()
	reply, err := stream.Recv()
	if err != nil {
		return err
	}
	if reply.TTL <= 0 || reply.Header.ClusterId != s.cluster {
		return errNoLease
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.elected() && s.leaseEnd.Before(time.Now()) {
		s.changed.raise() // the mandate had lapsed, and is back
	}
	s.leaseEnd = sent.Add(leaseTTL)
	return nil
}

// register renews the lease or, if it is gone, lists this node under a new one.
func (s *session) register(ctx context.Context) error {
	if err := s.renew(ctx); !errors.Is(err, errNoLease) {
		return err
	}
	s.mu.Lock()
	if s.elected() {
		s.coordinator = Member{} // the mandate went with the old lease
		s.changed.raise()
	}
	s.leaseEnd = time.Now().Add(leaseTTL)
	s.mu.Unlock()
	grant, err := pb.NewLeaseClient(s.conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(leaseTTL / time.Second)})
	if err != nil {
		return err
	}
	_, err = s.kv.Txn(ctx).Then(
		// What it left under other roles would have the others take it for dead.
		clientv3.OpDelete(s.self.formerKey(knownKeys)), clientv3.OpDelete(s.self.formerKey(liveKeys)),
		clientv3.OpPut(s.self.key(knownKeys), card(s.self)),
		clientv3.OpPut(s.self.key(liveKeys), card(s.self), clientv3.WithLease(clientv3.LeaseID(grant.ID))),
	).Commit()
	if err != nil {
		return err
	}
	if s.lease = grant.ID; s.cluster != grant.Header.ClusterId {
		s.cluster, s.since = grant.Header.ClusterId, time.Now()
	}
	return nil
}

func card(m Member) string {
	card, _ := json.Marshal(m)
	return string(card)
}

// write brings etcd into line with the node's notices and its candidacy.
func (s *session) write(ctx context.Context) error {
	for topic, number := range s.unwritten() {
		key, value := noticeKeys+topic, fmt.Sprintf("%020d", number)
		_, err := s.kv.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), ">", value)).Else(clientv3.OpPut(key, value)).Commit()
		if err != nil {
			return err
		}
		s.mirror.notices[topic] = number
	}
	s.mu.Lock()
	campaigning, elected, holder := s.campaigning, s.elected(), s.coordinator.Name
	s.mu.Unlock()
	// A coordinator needs to know who is alive, so a new one first gives the
	// others time to register. A node may succeed its own last incarnation.
	settled := time.Since(s.since) >= heartbeat
	var op clientv3.Op
	switch {
	case campaigning && !elected && settled && (holder == "" || holder == s.self.Name):
		op = clientv3.OpPut(coordinatorKey, card(s.self), clientv3.WithLease(clientv3.LeaseID(s.lease)))
	case !campaigning && elected:
		op = clientv3.OpDelete(coordinatorKey)
	default:
		return nil
	}
	_, err := s.kv.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(coordinatorKey), "=", s.mirror.election)).Then(op).Commit()
	return err
}

// maxTxnOps is etcd's default limit on the operations in a transaction.
const maxTxnOps = 128

// retire deletes some of the notices that Retire has chosen. It leaves the rest for later turns, so that the lease is still renewed.
func (s *session) retire(ctx context.Context) error {
	s.mu.Lock()
	topics := s.retiring[:min(len(s.retiring), maxTxnOps)]
	s.retiring = s.retiring[len(topics):]
	s.mu.Unlock()
	if len(topics) == 0 {
		return nil
	}
	s.wake.Raise()
	var deletes []clientv3.Op
	for _, topic := range topics {
		deletes = append(deletes, clientv3.OpDelete(noticeKeys+topic))
	}
	if _, err := s.kv.Txn(ctx).Then(deletes...).Commit(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, topic := range topics { // No event comes for one that a rebuilt etcd never had.
		s.forget(topic)
	}
	return nil
}

// showQuorum answers the calls of HasQuorum that have begun, with a linearizable read.
func (s *session) showQuorum(ctx context.Context) error {
	s.mu.Lock()
	asked, shown := s.quorumAsked, s.quorumShown
	s.mu.Unlock()
	if asked == shown {
		return nil
	}
	if _, err := s.kv.Get(ctx, coordinatorKey); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quorumShown = asked
	return nil
}

func (s *session) unwritten() map[string]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	notices := map[string]uint64{}
	for topic, number := range s.announced {
		if number > s.mirror.notices[topic] {
			notices[topic] = number
		}
	}
	return notices
}

// leaveIfDone gives up the lease and says goodbye if the Client is closing.
// It does not try hard, since the lease will run out anyway.
func (s *session) leaveIfDone(ctx context.Context) {
	if ctx.Err() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), heartbeat/4)
		defer cancel()
		gone := s.self
		gone.Alive = false
		s.step(ctx, func(ctx context.Context) error {
			_, revokeErr := pb.NewLeaseClient(s.conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: s.lease})
			_, err := s.kv.Txn(ctx).If(clientv3.Compare(clientv3.Value(s.self.key(knownKeys)), "=", card(s.self))).
				Then(clientv3.OpPut(s.self.key(knownKeys), card(gone))).Commit()
			return errors.Join(revokeErr, err)
		})
	}
}
