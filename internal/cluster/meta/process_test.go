package meta

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// TestMain turns the test binary into a member when it is run as
// "member STORE DIR ADDR MEMBERS...". The member lives until its input closes.
func TestMain(m *testing.M) {
	if len(os.Args) < 6 || os.Args[1] != "member" {
		m.Run()
		return
	}
	store, err := blob.Open(os.Args[2])
	if err == nil {
		_, err = StartServer(context.Background(), ServerConfig{
			Store: store, Dir: os.Args[3], Addr: os.Args[4], Members: os.Args[5:], Log: slog.Default(),
		})
	}
	if err != nil {
		panic(err)
	}
	os.Stdin.Read(make([]byte, 1))
}

// voters returns how many a member believes its cluster to have, or 0 until it is one of them.
func voters(ctx context.Context, addr string) int {
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		return 0
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	list, _ := pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{})
	return len(slices.DeleteFunc(list.GetMembers(), (*pb.Member).GetIsLearner))
}

// Whatever happens to etcd's leader, no other node may look dead for it.
func TestLeaderIsPausedThenKilled(t *testing.T) {
	t.Parallel()
	c, store := &cluster{T: t, addrs: []string{portstest.Addr(t), portstest.Addr(t), portstest.Addr(t)}}, t.TempDir()
	processes := map[string]*os.Process{}
	launch := func(addr string) {
		member := exec.CommandContext(t.Context(), os.Args[0], append([]string{"member", store, t.TempDir(), addr}, c.addrs...)...)
		member.Stderr = t.Output()
		member.StdinPipe()
		if err := member.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { member.Wait() })
		processes[addr] = member.Process
	}
	observer := &Server{ServerConfig: ServerConfig{Members: c.addrs}, peers: http.DefaultClient}
	leader := func() (addr string) {
		c.await("three voters and a leader", func() bool {
			all := observer.survey(t.Context())
			if i := slices.IndexFunc(all, func(s standing) bool { return s.Leads }); i >= 0 && voters(t.Context(), all[i].Addr) == 3 {
				addr = all[i].Addr
			}
			return addr != "" && len(all) == 3 && !slices.ContainsFunc(all, func(s standing) bool { return voters(t.Context(), s.Addr) < 3 })
		})
		return addr
	}
	for _, addr := range c.addrs {
		launch(addr)
	}
	leader()
	var clients []*Client
	for i := range 12 {
		clients = append(clients, c.join(fmt.Sprint("n", i)))
	}
	nobodyDies := func(period time.Duration) {
		t.Helper()
		for start := time.Now(); time.Since(start) < period; time.Sleep(time.Millisecond) {
			for _, client := range clients {
				if got := roll(client); strings.Contains(got, "-") {
					t.Fatalf("after %v the members were %q", time.Since(start), got)
				}
			}
		}
	}

	paused := processes[leader()]
	paused.Signal(syscall.SIGSTOP)
	nobodyDies(leaseTTL + 3*heartbeat)
	c.awaitNotice(clients[0], clients[1], 1)
	paused.Signal(syscall.SIGCONT)
	nobodyDies(2 * heartbeat)

	killed := leader()
	processes[killed].Kill()
	processes[killed].Wait()
	launch(killed)
	nobodyDies(leaseTTL + 2*heartbeat)
	leader()
	for _, client := range clients {
		c.awaitNotice(clients[0], client, 2)
	}
}
