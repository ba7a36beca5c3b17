package admin

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// patientStore keeps a roll call open until it has an answer, however busy the machine is.
type patientStore struct{ blob.Store }

func (s patientStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	for {
		objects, err := s.Store.List(ctx, folder)
		if err != nil || len(objects) > 0 || !strings.HasPrefix(folder, "roll-calls/answers/") {
			return objects, err
		}
		if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

// Bug 185.
func TestEtcdIsRecoveredBeforeTheNodesLeaseRunsOut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	var answering sync.WaitGroup
	defer answering.Wait()
	defer cancel()
	await := func(what string, condition func() bool) {
		t.Helper()
		for !condition() {
			if wait.Sleep(ctx, 10*time.Millisecond) != nil {
				t.Fatal("gave up waiting for ", what)
			}
		}
	}
	store, log := blob.NewMemory(), slog.New(slog.NewTextHandler(t.Output(), nil))
	addrs := []string{portstest.Addr(t), portstest.Addr(t), portstest.Addr(t)}
	var members []*meta.Server
	for _, addr := range addrs {
		member, err := meta.StartServer(t.Context(), meta.ServerConfig{Addr: addr, Members: addrs, Dir: t.TempDir(), Store: store, Log: log})
		if err != nil {
			t.Fatal(err)
		}
		defer member.Close()
		members = append(members, member)
	}
	await("every member to vote", func() bool { return members[0].Ready() && members[1].Ready() && members[2].Ready() })
	self := meta.Member{Name: "meta-3", Addr: "meta-3:1", Roles: []string{meta.MetaRole}}
	client := meta.Join(ctx, addrs, nil, self, log)
	defer client.Close()
	answering.Go(func() { cluster.AnswerRollCalls(ctx, store, self, cluster.NewContact()) })
	await("a majority to answer", func() bool { return client.HasQuorum(ctx) })

	members[0].Close()
	members[1].Close()
	s := &Server{Node: cluster.Node{Name: self.Name, Store: patientStore{store}, Meta: client, Log: log}, EtcdMembers: addrs}
	var sent bytes.Buffer
	if err := s.recoverEtcd(ctx, struct{}{}, reply{gob.NewEncoder(&sent)}); err != nil {
		t.Fatal(err)
	}
	var answer chunk
	var got EtcdRecovery
	if err := gob.NewDecoder(&sent).Decode(&answer); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(answer.Data, &got); err != nil {
		t.Fatal(err)
	}
	if want := (EtcdRecovery{Running: 1, Members: 3, Rebuilt: true}); got != want {
		t.Errorf("the recovery was %+v, not %+v", got, want)
	}
}
