// Package operations runs the operator's commands, as a person would, against
// clusters of real processes.
package operations

import (
	"context"
	"maps"
	"math/rand/v2"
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

// patience is far longer than anything here should take.
const patience = 2 * time.Minute

// site is a cluster, with TLS and tokens, and its operator.
type site struct {
	*local.Cluster
	t      *testing.T
	client *client.Client
	caller auth.Caller
}

func start(t *testing.T, o local.Options) *site {
	t.Helper()
	s := &site{t: t}
	o.Security, o.Meta, o.Gateways = t.TempDir(), 1, max(o.Gateways, 1)
	o.Env = append([]string{"TIDEWATER_SEAL=500,200ms"}, o.Env...)
	s.check(auth.Create(o.Security, nil))
	s.Cluster = localtest.Start(t, o)
	var err error
	s.caller, err = auth.CallerIn(o.Security, auth.Admin)
	s.check(err)
	s.client, err = client.DialTLS(s.caller.TLS, s.caller.Token, s.Gateways...)
	s.check(err)
	t.Cleanup(func() { s.client.Close() })
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) try(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), s.Nodes[0].Argv[0], append(args, "--node", s.Nodes[0].StatusURL)...)
	cmd.Env = append(os.Environ(), "TIDEWATER_TOKEN="+s.caller.Token, "TIDEWATER_CA="+filepath.Join(s.Security, auth.CAFile))
	out, err := cmd.CombinedOutput()
	s.t.Logf("$ tidewater %s\n%s", strings.Join(args, " "), out)
	return string(out), err
}

// run runs a command that must succeed, and returns what it printed.
func (s *site) run(args ...string) string {
	s.t.Helper()
	out, err := s.try(args...)
	s.check(err)
	return out
}

func (s *site) refuses(why string, args ...string) {
	s.t.Helper()
	if out, err := s.try(args...); err == nil || !strings.Contains(out, why) {
		s.t.Fatalf("the command should have failed, saying %q", why)
	}
}

func (s *site) create(name string) *client.Collection[int64] {
	s.t.Helper()
	c, err := client.Create[int64](s.t.Context(), s.client, client.Spec{Name: name, Dim: 4, Shards: 2})
	s.check(err)
	return c
}

// rows maps each key to its version, which is the first number of its vector.
type rows map[int64]float32

func row(key int64, version float32) client.Row[int64] {
	return client.Row[int64]{Key: key, Vector: []float32{version, rand.Float32(), rand.Float32(), rand.Float32()}}
}

func (s *site) fill(c *client.Collection[int64], n int64) rows {
	s.t.Helper()
	filled := rows{}
	var batch []client.Row[int64]
	for key := range n {
		batch, filled[key] = append(batch, row(key, 0)), 0
	}
	_, err := c.Insert(s.t.Context(), batch...)
	s.check(err)
	s.check(c.Flush(s.t.Context()))
	return filled
}

func (s *site) expect(name string, want rows) {
	s.t.Helper()
	c, err := client.Open[int64](s.t.Context(), s.client, name)
	s.check(err)
	result, err := c.Query(s.t.Context(), 0, client.Options{Level: client.Strong, Fields: []string{"vector"}})
	s.check(err)
	got := rows{}
	for _, hit := range result.Hits {
		got[hit.Key] = hit.Vector[0]
	}
	if !maps.Equal(got, want) {
		s.t.Fatalf("%s has %d rows, which are not the %d expected", name, len(got), len(want))
	}
}

// change is an acknowledged write. Version zero is a delete.
type change struct {
	at      client.Timestamp
	key     int64
	version float32
}

// churn writes, deletes and searches until stop, which returns the writes. No call may fail.
func (s *site) churn(c *client.Collection[int64], keys int64) (stop func() []change) {
	running, cancel := context.WithCancel(s.t.Context())
	done := make(chan []change, 1)
	go func() {
		var changes []change
		var err error
		for ctx := context.Background(); running.Err() == nil && err == nil; {
			next := change{key: rand.Int64N(keys)}
			if rand.IntN(3) == 0 {
				next.at, err = c.Delete(ctx, next.key)
			} else {
				next.version = float32(len(changes) + 1)
				next.at, err = c.Insert(ctx, row(next.key, next.version))
			}
			if changes = append(changes, next); err == nil {
				_, err = c.Search(ctx, []float32{0, 1, 0, 1}, 10, client.Options{Level: client.Strong})
			}
		}
		if err != nil {
			s.t.Errorf("after %d writes: %v", len(changes), err)
		}
		done <- changes
		close(done)
	}()
	stop = func() []change { cancel(); return <-done }
	s.t.Cleanup(func() { stop() })
	return stop
}

// at returns the rows as they are once the changes up to t have been made.
func (r rows) at(t client.Timestamp, changes []change) rows {
	r = maps.Clone(r)
	for _, c := range changes {
		if c.at <= t && c.version == 0 {
			delete(r, c.key)
		} else if c.at <= t {
			r[c.key] = c.version
		}
	}
	return r
}

// until waits for nothing to be left.
func (s *site) until(limit time.Duration, left func() []string) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		if things := left(); len(things) == 0 {
			return
		} else if time.Since(began) > limit {
			s.t.Fatalf("after %v, still left: %v", limit, things)
		}
	}
}
