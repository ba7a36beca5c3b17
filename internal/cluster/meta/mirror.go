package meta

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// What etcd holds. Known sorts before live, so a node is listed and then revived.
const (
	allKeys        = "/tidewater/"
	coordinatorKey = allKeys + "coordinator" // a Member, under its lease
	knownKeys      = allKeys + "known/"      // + name: a Member, Alive unless it said goodbye
	liveKeys       = allKeys + "live/"       // + name: the same, under its lease
	noticeKeys     = allKeys + "notice/"     // + topic: a number, padded to sort
	// crowdKeys sorts last. It stands for allKeys in the keys of a Member that is InCrowd.
	crowdKeys = allKeys + "~/"
)

// key returns the member's key among knownKeys or liveKeys.
func (m Member) key(among string) string {
	if m.InCrowd() {
		among = strings.Replace(among, allKeys, crowdKeys, 1)
	}
	return among + m.Name
}

// formerKey returns the key that the member had if it has joined or left the crowd.
func (m Member) formerKey(among string) string {
	if !m.InCrowd() {
		among = strings.Replace(among, allKeys, crowdKeys, 1)
	}
	return among + m.Name
}

// plainKey undoes what being InCrowd does to a key.
func plainKey(key []byte) string { return strings.Replace(string(key), crowdKeys, allKeys, 1) }

// keysEnd returns the end of the keys that the member follows.
func (m Member) keysEnd() string {
	if m.InCrowd() {
		return crowdKeys
	}
	return clientv3.GetPrefixRangeEnd(allKeys)
}

// mirror is what one connection has shown of etcd, beyond the Client's copy.
type mirror struct {
	revision int64             // of the first full read
	election int64             // the revision of coordinatorKey, or 0
	notices  map[string]uint64 // as etcd has them
	// missing holds the nodes that we think alive and etcd does not, with the time
	// by which each must register again.
	missing map[string]time.Time
}

// keysPerPage keeps a reply far below gRPC's limit of 4 MiB.
const keysPerPage = 2000

// readAll returns the keys that this node follows, as they were at one revision.
func (s *session) readAll(ctx context.Context) (all []*mvccpb.KeyValue, revision int64, err error) {
	for from := allKeys; ; {
		var page *clientv3.GetResponse
		err := s.step(ctx, func(ctx context.Context) (err error) {
			page, err = s.kv.Get(ctx, from, clientv3.WithRange(s.self.keysEnd()), clientv3.WithLimit(keysPerPage), clientv3.WithRev(revision))
			return err
		})
		if err != nil {
			return nil, 0, err
		}
		all, revision = append(all, page.Kvs...), cmp.Or(revision, page.Header.Revision)
		if !page.More {
			return all, revision, nil
		}
		from = string(all[len(all)-1].Key) + "\x00"
		if err := s.step(ctx, s.renew); err != nil {
			return nil, 0, err
		}
	}
}

// load reads everything. A node that etcd has never heard of stays as it was,
// for etcd may have just been rebuilt.
func (s *session) load(ctx context.Context) error {
	all, revision, err := s.readAll(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirror = mirror{
		revision: revision, notices: map[string]uint64{}, missing: map[string]time.Time{},
	}
	for name, member := range s.members {
		if member.Alive {
			s.mirror.missing[name] = time.Now().Add(leaseTTL)
		}
	}
	s.ready, s.coordinator = true, Member{}
	for _, kv := range all {
		s.put(kv)
	}
	if s.self.InCrowd() {
		s.setMember(s.self, true) // it has just registered
	}
	return nil
}

// doubt gives a node whose lease has gone a moment to take another. An etcd leader
// that wakes from a pause revokes every lease before it learns that it was deposed.
func (s *session) doubt(name string) { s.mirror.missing[name] = time.Now().Add(heartbeat) }

// buryMissing declares dead the nodes that have had their time to register.
func (s *session) buryMissing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, due := range s.mirror.missing {
		if time.Now().After(due) {
			s.setMember(s.members[name], false)
		}
	}
}

func (s *session) apply(change *pb.WatchResponse) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, event := range change.Events {
		key := plainKey(event.Kv.Key)
		name, live := strings.CutPrefix(key, liveKeys)
		topic, isNotice := strings.CutPrefix(key, noticeKeys)
		switch {
		case event.Type == mvccpb.Event_PUT:
			s.put(event.Kv)
		case key == coordinatorKey:
			s.coordinator, s.mirror.election = Member{}, 0
			s.changed.raise()
		case live && s.members[name].Alive:
			s.doubt(name)
		case isNotice:
			s.forget(topic)
		case strings.HasPrefix(key, knownKeys):
			s.dropIfDead(strings.TrimPrefix(key, knownKeys))
		}
	}
}

// forget drops a retired topic. The caller holds mu.
func (s *session) forget(topic string) {
	delete(s.mirror.notices, topic)
	delete(s.notices, topic)
	delete(s.announced, topic)
}

// put takes in one key. The caller holds mu.
func (s *session) put(kv *mvccpb.KeyValue) {
	key := plainKey(kv.Key)
	if topic, ok := strings.CutPrefix(key, noticeKeys); ok {
		number, _ := strconv.ParseUint(string(kv.Value), 10, 64)
		s.mirror.notices[topic] = max(s.mirror.notices[topic], number)
		s.notice(topic, number)
		return
	}
	var member Member
	switch err := json.Unmarshal(kv.Value, &member); {
	case err == nil && key == coordinatorKey:
		s.coordinator, s.mirror.election = member, kv.ModRevision
		s.changed.raise()
	case err == nil && key == liveKeys+member.Name:
		s.setMember(member, true)
	case err == nil && key == knownKeys+member.Name && member.Alive && s.members[member.Name].Alive:
		s.doubt(member.Name) // unless its live key follows
	case err == nil && key == knownKeys+member.Name:
		s.setMember(member, false)
	default:
		s.log.Warn("ignoring a strange key in etcd", "key", key)
	}
}

func (s *session) setMember(member Member, alive bool) {
	member.Alive = alive
	s.members[member.Name], s.sorted = member, nil
	delete(s.mirror.missing, member.Name)
	if alive {
		delete(s.deadSince, member.Name)
	} else if s.deadSince[member.Name].IsZero() {
		s.deadSince[member.Name] = time.Now()
	}
	s.changed.raise()
}

// watch passes on the changes that self follows, from a revision until the stream breaks.
func watch(ctx context.Context, conn *grpc.ClientConn, self Member, from int64, changes chan<- *pb.WatchResponse) error {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return err
	}
	follow := func(key, end string) {
		stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			Key: []byte(key), RangeEnd: []byte(end), StartRevision: from,
		}}}) // Recv reports any failure
	}
	if follow(allKeys, self.keysEnd()); self.InCrowd() {
		follow(self.key(liveKeys), "") // to hear if its lease is revoked
	}
	for {
		change, err := stream.Recv()
		if err != nil {
			return err
		}
		if change.Canceled {
			return fmt.Errorf("etcd ended the watch: %s", change.CancelReason)
		}
		select {
		case changes <- change:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
