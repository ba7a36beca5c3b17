package takedowns

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

const (
	gateways = 2
	// patience is far longer than anything here should take.
	patience = 2 * time.Minute
	// The exit statuses of a command that has refused, and of one that has left rows out.
	refused, leftOut = 1, 3
)

// site is a real cluster, with its application and its operator.
type site struct {
	*local.Cluster
	t       *testing.T
	clients [gateways]*client.Client // one for each gateway
	folder  string                   // for files and backups
}

func start(t *testing.T, stateless bool) *site {
	options := local.Options{Meta: 1, Stream: 3, Query: 1, Index: 1, Gateways: gateways, Env: []string{"TIDEWATER_SEAL=500,200ms"}}
	if stateless {
		options.ReadReplica = "remote"
	}
	s := &site{Cluster: localtest.Start(t, options), t: t, folder: t.TempDir()}
	for i := range s.clients {
		var err error
		s.clients[i], err = client.Dial(s.Gateways[i])
		s.check(err)
		t.Cleanup(func() { s.clients[i].Close() })
	}
	return s
}

// logf adds to the history, which is printed if the test fails.
func (s *site) logf(format string, args ...any) { fmt.Fprintf(s.t.Output(), format+"\n", args...) }

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// applied reports whether a call succeeded or was refused. No fault is under way during one, so its outcome must be known.
func (s *site) applied(err error) bool {
	s.t.Helper()
	if errors.Is(err, client.ErrRefused) {
		s.logf("    %v", err)
		return false
	}
	s.check(err)
	return true
}

func (s *site) ctx() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

// eventually repeats something that has no effect until it succeeds.
func (s *site) eventually(try func() error) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(began) > patience || errors.Is(err, client.ErrNotFound) {
			s.t.Fatal(err)
		}
	}
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx(), s.Nodes[0].Argv[0], append(args, "--node", s.WithRole("gateway")[0].StatusURL)...)
	cmd.Dir = s.folder
	return cmd
}

// run runs a command, and returns what it printed and its exit status.
func (s *site) run(args ...string) (out string, status int) {
	s.t.Helper()
	cmd := s.command(args...)
	printed, err := cmd.CombinedOutput()
	out, status = strings.TrimSpace(string(printed)), cmd.ProcessState.ExitCode()
	s.logf("    $ tidewater %s\n    %s\n    exit status %d", strings.Join(args, " "), strings.ReplaceAll(out, "\n", "\n    "), status)
	if status != 0 && status != refused && status != leftOut {
		s.t.Fatal(err)
	}
	return out, status
}

func (s *site) mustRun(args ...string) {
	s.t.Helper()
	if _, status := s.run(args...); status != 0 {
		s.t.Fatal("the command should have succeeded")
	}
}

func (s *site) createCollection(name string) {
	s.t.Helper()
	fields := []client.Field{{Name: "version", Type: client.Int64}, {Name: "seller", Type: client.Int64}}
	_, err := client.Create[int64](s.ctx(), s.clients[0], client.Spec{Name: name, Dim: 2, Shards: 2, Fields: fields})
	s.check(err)
}

func (s *site) open(gateway int, name string) *client.Collection[int64] {
	s.t.Helper()
	c, err := client.Open[int64](s.ctx(), s.clients[gateway], name)
	s.check(err)
	return c
}

// expectFree fails the test if a name has a holder.
func (s *site) expectFree(name string) {
	s.t.Helper()
	if _, err := client.Open[int64](s.ctx(), s.clients[0], name); !errors.Is(err, client.ErrNotFound) {
		s.t.Fatalf("%s should not exist after a refusal: %v", name, err)
	}
}

// read returns every row that a name shows.
func (s *site) read(gateway int, name string) map[int64]value {
	s.t.Helper()
	var result client.Result[int64]
	s.eventually(func() error {
		c, err := client.Open[int64](s.ctx(), s.clients[gateway], name)
		if err == nil {
			result, err = c.Query(s.ctx(), 0, client.Options{Level: client.Strong, Fields: []string{"version", "seller"}})
		}
		return err
	})
	shown := map[int64]value{}
	for _, hit := range result.Hits {
		shown[hit.Key] = value{hit.Fields["version"].(int64), hit.Fields["seller"].(int64)}
	}
	if len(shown) != len(result.Hits) {
		s.t.Fatalf("%s shows a key twice: %v", name, result.Hits)
	}
	return shown
}

func (r rows) encode() (encoded []client.Row[int64]) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		fields := map[string]any{"version": r[key].version, "seller": r[key].seller}
		encoded = append(encoded, client.Row[int64]{Key: key, Vector: []float32{float32(key), 1}, Fields: fields})
	}
	return encoded
}

// asOf returns a copy of some rows that was read at a moment.
func (r rows) asOf(read moment) rows {
	copied := rows{}
	for key, original := range r {
		copied[key] = row{original.value, read}
	}
	return copied
}
