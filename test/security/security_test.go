// Package security shows that each port of a secured cluster refuses a stranger.
package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func secrets(t *testing.T) string {
	dir := t.TempDir()
	must(0, auth.Create(dir, nil))
	return dir
}

type secured struct {
	*local.Cluster
	// callers holds one for each level, and at 0 one with another cluster's admin token.
	callers   [auth.Admin + 1]auth.Caller
	elsewhere *auth.Guard
}

func TestASecuredCluster(t *testing.T) {
	dir, other := secrets(t), secrets(t)
	s := secured{
		Cluster:   localtest.Start(t, local.Options{Security: dir, Query: 1, Index: 1, Gateways: 1}),
		elsewhere: must(auth.Open(other)),
	}
	for level := auth.Read; level <= auth.Admin; level++ {
		s.callers[level] = must(auth.CallerIn(dir, level))
	}
	s.callers[0] = auth.Caller{TLS: s.callers[auth.Read].TLS, Token: must(auth.CallerIn(other, auth.Admin)).Token}

	t.Run("the API goes by the token", s.testAPI)
	t.Run("status ports go by the token", s.testStatus)
	t.Run("node and etcd ports want a node's certificate", s.testPeers)
	t.Run("no secret is shown", s.testSecrecy)
}

func (s *secured) testAPI(t *testing.T) {
	ctx := t.Context()
	for level := auth.Admin; level <= auth.Admin; level-- { // down to 0
		c := must(client.DialTLS(s.callers[level].TLS, s.callers[level].Token, s.Gateways...))
		defer c.Close()
		expect := func(call string, need auth.Level, err error) {
			denied := errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "permission denied")
			if level >= need && err != nil || level < need && !denied {
				t.Errorf("%s at level %d: %v", call, level, err)
			}
		}
		_, err := client.Create[int64](ctx, c, client.Spec{Name: fmt.Sprint("by", int(level)), Dim: 1})
		expect("create", auth.Admin, err)
		rows, err := client.Open[int64](ctx, c, fmt.Sprint("by", int(auth.Admin)))
		if expect("describe", auth.Read, err); err != nil {
			continue
		}
		_, err = rows.Insert(ctx, client.Row[int64]{Key: 1, Vector: []float32{1}})
		expect("insert", auth.Write, err)
		expect("flush", auth.Write, rows.Flush(ctx))
		_, err = rows.Search(ctx, []float32{1}, 1, client.Options{})
		expect("search", auth.Read, err)
		_, err = rows.Delete(ctx, 2)
		expect("delete", auth.Write, err)
		expect("compact", auth.Admin, rows.Compact(ctx))
	}
	if reply := exchange(must(net.Dial("tcp", s.Gateways[0])), "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"); reply != "" {
		t.Errorf("the API answered plain text with %q", reply)
	}
}

func (s *secured) get(level auth.Level, n *local.Node, path string) (int, string) {
	reply := must(s.callers[level].HTTP().Get(n.URL(path)))
	defer reply.Body.Close()
	return reply.StatusCode, string(must(io.ReadAll(reply.Body)))
}

func (s *secured) testStatus(t *testing.T) {
	for _, n := range s.Nodes {
		for path, need := range map[string]auth.Level{"/status": auth.Read, "/metrics": auth.Read, "/debug/pprof/": auth.Admin} {
			for level := range auth.Admin + 1 {
				if code, _ := s.get(level, n, path); (code == http.StatusOK) != (level >= need) {
					t.Errorf("%s%s at level %d: %d", n.Name, path, level, code)
				}
			}
		}
	}
}

// exchange sends text, and returns whatever comes back before the connection ends.
func exchange(conn net.Conn, text string) string {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(30 * time.Second))
	io.WriteString(conn, text)
	reply, _ := io.ReadAll(conn)
	return string(reply)
}

func (s *secured) testPeers(t *testing.T) {
	const probe = "GET /version HTTP/1.0\r\n\r\n"
	anonymous := &tls.Config{InsecureSkipVerify: true}
	impostor := anonymous.Clone()
	impostor.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return s.elsewhere.NodeCertificate(), nil
	}
	for _, n := range s.Nodes {
		offsets := []int{0}
		if n.Roles[0] == "meta" {
			offsets = []int{0, 2, 3}
		}
		for _, offset := range offsets {
			addr := must(net.ResolveTCPAddr("tcp", n.Addr))
			addr.Port += offset
			if reply := exchange(must(net.DialTCP("tcp", nil, addr)), probe); reply != "" && !strings.Contains(reply, " 400 ") {
				t.Errorf("%s, port +%d, answered plain text with %q", n.Name, offset, reply)
			}
			for _, config := range []*tls.Config{anonymous, impostor} {
				conn := tls.Client(must(net.DialTCP("tcp", nil, addr)), config)
				conn.SetDeadline(time.Now().Add(30 * time.Second))
				if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls") {
					t.Errorf("%s, port +%d, met a stranger with %v", n.Name, offset, err)
				}
				conn.Close()
			}
		}
	}
}

func (s *secured) testSecrecy(t *testing.T) {
	shown := string(must(os.ReadFile(filepath.Join(s.Dir, "cluster.json"))))
	for _, n := range s.Nodes {
		_, status := s.get(auth.Read, n, "/status")
		_, metrics := s.get(auth.Read, n, "/metrics")
		shown += status + metrics + string(must(os.ReadFile(filepath.Join(s.Dir, "logs", n.Name+".log"))))
	}
	for level, caller := range s.callers {
		if strings.Contains(shown, caller.Token) || strings.Contains(shown, "PRIVATE KEY") {
			t.Errorf("the token of level %d, or a key, is in a log or a status", level)
		}
	}
}

func TestListeningBeyondLoopbackNeedsConsent(t *testing.T) {
	binary := localtest.Build(t)
	for _, flag := range []string{"--api=0.0.0.0:19530", "--api=:19530", "--bind=0.0.0.0", "--addr=192.0.2.1:7530"} {
		node := exec.CommandContext(t.Context(), binary, "node", flag)
		node.Dir = t.TempDir()
		if out, err := node.CombinedOutput(); err == nil || !strings.Contains(string(out), "--insecure") {
			t.Errorf("%s: %v\n%s", flag, err, out)
		}
	}
}
