package meta

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// cluster is three members in this process. Close stops one as abruptly as a
// crash does.
type cluster struct {
	*testing.T
	store   blob.Store
	addrs   []string
	dirs    []string
	servers []*Server
}

func startCluster(t *testing.T, size int) *cluster {
	t.Parallel()
	c := &cluster{T: t, store: blob.NewMemory(), servers: make([]*Server, size)}
	for range size {
		c.addrs, c.dirs = append(c.addrs, portstest.Addr(t)), append(c.dirs, t.TempDir())
	}
	for i := range size {
		c.start(i)
	}
	c.awaitServers()
	return c
}

func (c *cluster) logger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", name)
}

func (c *cluster) start(i int) {
	server, err := StartServer(c.Context(), ServerConfig{
		Addr: c.addrs[i], Members: c.addrs, Dir: c.dirs[i], Store: c.store, Log: c.logger(c.addrs[i]),
	})
	if err != nil {
		c.Fatal(err)
	}
	c.servers[i] = server
	c.Cleanup(server.Close)
}

func (c *cluster) join(name string, roles ...string) *Client {
	client := Join(c.Context(), c.addrs, nil, Member{Name: name, Addr: transport.Addr(name + ":1"), Roles: roles}, c.logger(name))
	c.Cleanup(client.Close)
	c.await(name+" to be ready", client.Ready)
	return client
}

func (c *cluster) await(what string, condition func() bool) {
	c.Helper()
	start := time.Now()
	for !condition() {
		if time.Since(start) > time.Minute {
			c.Fatal("gave up waiting for ", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
	c.Logf("waited %v for %s", time.Since(start).Round(time.Millisecond), what)
}

func (c *cluster) awaitServers() {
	c.Helper()
	c.await("all members to vote", func() bool {
		return !slices.ContainsFunc(c.servers, func(s *Server) bool { return !s.Ready() })
	})
}

func (c *cluster) awaitNotice(from, to *Client, number uint64) {
	c.Helper()
	from.Announce("views", number)
	c.await("a notice", func() bool {
		notices, _ := to.Notices()
		return notices["views"] == number
	})
}

func (c *cluster) generation() uint64 {
	n, _, _ := blob.NewLedger(c.store, "meta/generations/").Latest(c.Context())
	return n
}

// campaign counts the client in coordinators while it is elected.
func (c *cluster) campaign(client *Client, coordinators *atomic.Int32) (stop func()) {
	stop = background(c.Context(), func(ctx context.Context) {
		client.Campaign(ctx, func(ctx context.Context) {
			coordinators.Add(1)
			<-ctx.Done()
			coordinators.Add(-1)
		})
	})
	c.Cleanup(stop)
	return stop
}

// roll shows the members as "a b- c", where b is dead.
func roll(c *Client) (names string) {
	for _, m := range c.Members() {
		names += " " + m.Name + map[bool]string{false: "-"}[m.Alive]
	}
	return names[min(1, len(names)):]
}

func TestMembersComeAndGo(t *testing.T) {
	c := startCluster(t, 1)
	a, b := c.join("a"), c.join("b")
	c.await("both", func() bool { return roll(a) == "a b" && roll(b) == "a b" })
	changed, first := a.Changed(), a.Members()[1]
	b.Close()
	<-changed
	c.await("b to die", func() bool { return roll(a) == "a b-" })
	if got := roll(c.join("c")); got != "a b- c" {
		t.Errorf("a newcomer sees %q", got)
	}
	c.join("b")
	c.await("b to return", func() bool { return roll(a) == "a b c" })
	if a.Members()[1].Incarnation == first.Incarnation {
		t.Error("b kept its incarnation")
	}
}

func TestANodeComesBackWithAnotherRole(t *testing.T) {
	c := startCluster(t, 1)
	for _, role := range []string{QueryRole, IndexRole, QueryRole} {
		node := c.join("a", role)
		late := c.join("late")
		if seen := late.Members()[0]; !seen.Serves(role) {
			t.Errorf("a newcomer takes the %s node for %+v", role, seen)
		}
		late.Close()
		node.Close()
	}
}

func TestNoticesOnlyRise(t *testing.T) {
	c := startCluster(t, 1)
	a, b := c.join("a"), c.join("b")
	c.awaitNotice(a, b, 10)
	b.Announce("views", 9)
	b.Announce("other", 1)
	late := c.join("late")
	c.await("both topics", func() bool {
		notices, _ := late.Notices()
		return notices["views"] == 10 && notices["other"] == 1
	})
}

func TestCoordinatorIsSucceeded(t *testing.T) {
	c := startCluster(t, 1)
	a, b := c.join("a"), c.join("b")
	var coordinators atomic.Int32
	resign := c.campaign(a, &coordinators)
	c.await("a to be elected", func() bool { return b.Coordinator() == "a:1" && coordinators.Load() == 1 })
	c.campaign(b, &coordinators)
	resign()
	c.await("b to be elected", func() bool { return a.Coordinator() == "b:1" && coordinators.Load() == 1 })
	c.servers[0].Close()
	c.await("b to step down without etcd", func() bool { return coordinators.Load() == 0 })
	if got := roll(a); got != "a b" || a.Coordinator() != "b:1" {
		t.Errorf("without etcd the copy became %q, led by %q", got, a.Coordinator())
	}
}

func TestMembersRestartOneByOneOnDamagedDisks(t *testing.T) {
	c := startCluster(t, 3)
	a, b := c.join("a"), c.join("b")
	founded := c.generation()
	for i, server := range c.servers {
		server.Close()
		c.awaitNotice(a, b, uint64(i+1))
		if err := os.WriteFile(filepath.Join(c.dirs[i], "etcd/member/snap/db"), []byte("rubbish"), 0o600); err != nil {
			t.Fatal(err)
		}
		c.start(i)
		c.awaitServers()
	}
	c.awaitNotice(b, a, 10)
	if c.generation() != founded {
		t.Errorf("the generation went from %d to %d, though a quorum was never lost", founded, c.generation())
	}
}

func TestEtcdIsRebuilt(t *testing.T) {
	for name, test := range map[string]struct{ stop, start []int }{
		"two restart":             {[]int{0, 1}, []int{0, 1}},
		"all restart":             {[]int{0, 1, 2}, []int{0, 1, 2}},
		"two die and one is back": {[]int{0, 1}, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			a, b, doomed := c.join("a"), c.join("b"), c.join("c")
			var coordinators atomic.Int32
			c.campaign(a, &coordinators)
			c.awaitNotice(a, b, 7)
			c.await("all three", func() bool { return roll(a) == "a b c" })
			founded := c.generation()
			for _, i := range test.stop {
				c.servers[i].Close()
			}
			doomed.Close()
			for _, i := range test.start {
				c.start(i)
			}
			c.await("only c to look dead", func() bool {
				got := roll(a)
				if got != "a b c" && got != "a b c-" {
					t.Fatalf("the members were %q", got)
				}
				return got == "a b c-"
			})
			late := c.join("late")
			c.await("the notice and a coordinator", func() bool {
				notices, _ := late.Notices()
				return notices["views"] == 7 && late.Coordinator() == "a:1" && coordinators.Load() == 1
			})
			if c.generation() <= founded {
				t.Error("no generation was founded")
			}
		})
	}
}

// Bug 130.
func TestTheLastMemberFoundsAGenerationWhenItIsLet(t *testing.T) {
	c := startCluster(t, 3)
	a, founded := c.join("a"), c.generation()
	var coordinators atomic.Int32
	c.campaign(a, &coordinators)
	c.servers[0].Close()
	c.servers[1].Close()
	c.await("the last member to seek", func() bool {
		generation, _ := c.servers[2].state()
		return generation == 0 && coordinators.Load() == 0
	})
	if err := LetMinorityFound(c.Context(), c.store, c.addrs); err != nil {
		t.Fatal(err)
	}
	c.await("a coordinator", func() bool { return coordinators.Load() == 1 })
	if c.generation() <= founded || c.servers[2].minorityMayFound(c.Context(), c.generation()) {
		t.Error("the permit was not used, or can be used again")
	}
	c.start(0)
	c.start(1)
	c.awaitServers()
}

// The members were only cut off, and another founded a generation meanwhile.
func TestAWholeClusterGivesWayToANewerGeneration(t *testing.T) {
	c := startCluster(t, 3)
	newer := c.generation() + 1
	if err := blob.NewLedger(c.store, generationsFolder).Publish(c.Context(), newer, []byte(newToken(newer, c.addrs[0]))); err != nil {
		t.Fatal(err)
	}
	c.await("every member to leave the old generation", func() bool {
		return !slices.ContainsFunc(c.servers, func(s *Server) bool {
			generation, _ := s.state()
			return generation <= newer
		})
	})
}

// slowStore takes a while over every read.
type slowStore struct{ blob.Store }

func (s slowStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := wait.Sleep(ctx, heartbeat/2); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

// Bug 130. Finding a newer generation takes several reads, which together may outlast a heartbeat.
func TestANewerGenerationIsNoticedThroughASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, members := blob.NewMemory(), []string{"a:1"}
		for generation := uint64(1); generation <= 2; generation++ {
			if err := blob.NewLedger(store, generationsFolder).Publish(t.Context(), generation, []byte(newToken(generation, members[0]))); err != nil {
				t.Fatal(err)
			}
		}
		s := &Server{ServerConfig: ServerConfig{Members: members}, generations: blob.NewLedger(slowStore{store}, generationsFolder)}
		if !s.superseded(t.Context(), 1) {
			t.Error("the old generation goes on beside the new one")
		}
	})
}

func TestDecide(t *testing.T) {
	seeking, follower, leader := standing{}, standing{Generation: 5}, standing{Generation: 5, Leads: true}
	for name, test := range map[string]struct {
		others      []standing
		latest      uint64
		join, found bool
	}{
		"cut off":                  {nil, 5, false, false},
		"a majority seeks":         {[]standing{seeking}, 5, false, true},
		"somebody is founding":     {[]standing{seeking, follower}, 5, false, false},
		"there is a leader":        {[]standing{seeking, leader}, 5, true, false},
		"the leader is superseded": {[]standing{seeking, leader}, 6, false, true},
		"the store is away":        {[]standing{follower, leader}, 0, true, false},
	} {
		if to, found := decide(test.others, test.latest, 3); (to != nil) != test.join || found != test.found {
			t.Errorf("%s: join %v, found %v", name, to, found)
		}
	}
}
