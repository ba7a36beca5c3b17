package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// nextRelease turns the source into an imitation of the next release. That has one more cluster version, and adds an
// extension to the busiest messages, log entries, snapshots and every part of a segment file. The extension is
// ignorable until the new version is active, and then required.
var nextRelease = []struct{ files, pattern, replacement string }{
	{"base/compat/compat.go", `// Add new versions above this line.`, "Next"},
	{"base/codec/extension.go", `"fmt"\n\)`, `"fmt"; "sync/atomic")
		var NextActive atomic.Bool
		func (w *Writer) Next() {
			tag := Tag(100)
			if NextActive.Load() {
				tag |= Required
			}
			w.Extension(tag, func() { w.Text("next") })
		}`},
	{"base/codec/extension.go", `case tag&Required != 0`, "$0 && tag != 100|Required"},
	{"base/codec/extension.go", `EndExtensions\(\) {`, "$0 w.Next();"},
	{"net/transport/handshake.go", `RequireVersion\(active compat.Version\) {`, "$0 codec.NextActive.Store(active >= compat.Next)"},
	{"cluster/protocol/*.go", `func \(m \*(Raft|Request|Reply|Feed|ReadSealed|Page)\) Encode\(w \*codec.Writer\) {`, "$0 defer w.Next()"},
	{"storage/segment/file.go", `encode\(&b.Writer\)`, "$0; b.Next()"},
}

func buildNextRelease(t *testing.T) string {
	check, sources := (&site{t: t}).check, map[string][]byte{}
	for _, edit := range nextRelease {
		files, err := filepath.Glob("../../internal/" + edit.files)
		check(err)
		pattern, matched := regexp.MustCompile(edit.pattern), false
		for _, file := range files {
			if sources[file] == nil {
				sources[file], err = os.ReadFile(file)
				check(err)
			}
			matched = matched || pattern.Match(sources[file])
			sources[file] = pattern.ReplaceAll(sources[file], []byte(edit.replacement))
		}
		if !matched {
			t.Fatalf("nothing in %s matches %s", edit.files, edit.pattern)
		}
	}
	dir, replaced := t.TempDir(), map[string]string{}
	for file, source := range sources {
		replaced[file] = filepath.Join(dir, fmt.Sprint(len(replaced), ".go"))
		check(os.WriteFile(replaced[file], source, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	check(err)
	check(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	return localtest.Build(t, "-overlay", filepath.Join(dir, "overlay.json"))
}

func TestARollingUpgradeCanBeUndoneUntilTheVersionIsRaised(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Stream: 3, Query: 2, Index: 1, Gateways: 2})
	current, next := s.Nodes[0].Argv[0], buildNextRelease(t)
	c := s.create("listings")
	filled := s.fill(c, 3000)
	stop := s.churn(c, 3000)
	stopReaders := s.checkTakedowns(s.create("checked"), 4)
	shows := func(want string, args ...string) {
		t.Helper()
		if !strings.Contains(s.run(args...), want) {
			t.Fatalf("the command should have said %q", want)
		}
	}

	s.restartWith(next, s.Nodes[1:]...)
	s.refuses(s.Nodes[0].Name, "cluster-version", "--raise")
	s.restartWith(next, s.Nodes[0])
	s.create("made_by_the_next_release")
	s.check(c.Compact(t.Context()))
	written := strings.Join(s.holding([]byte("\x04next")), " ")
	for _, kind := range []string{".wal", ".delta", ".base"} {
		if !strings.Contains(written, kind) {
			t.Fatalf("set-up: no %s file has the next release's extension, so going back proves nothing", kind)
		}
	}
	shows(fmt.Sprintf("The active version is %d. Every live node supports %d", compat.Newest, compat.Newest+1), "cluster-version")

	s.restartWith(current, s.Nodes...)
	s.create("made_after_going_back")
	s.check(c.Compact(t.Context()))

	// One node sleeps through the rest of the upgrade.
	sleeper := s.WithRole("index")[0]
	for _, n := range s.Nodes {
		if n != sleeper {
			s.restartWith(next, n)
		}
	}
	sleeper.Signal(syscall.SIGSTOP)
	s.until(patience, func() []string {
		if out, err := s.try("cluster-version", "--raise"); err != nil {
			return []string{out}
		}
		return nil
	})
	shows(fmt.Sprintf("The active version is %d,", compat.Newest+1), "cluster-version")
	refusal := fmt.Sprintf("Error: this release cannot join the cluster: the cluster is at version %d, and this program supports only %v", compat.Newest+1, compat.Supported())
	for _, wake := range []func(){func() { sleeper.Signal(syscall.SIGCONT) }, func() { s.check(s.Launch(sleeper)) }} {
		wake()
		s.awaitExit(sleeper)
		log := strings.Split(strings.TrimSpace(sleeper.LogTail()), "\n")
		if last := log[len(log)-1]; !strings.HasPrefix(last, refusal) {
			t.Errorf("the old node's last words are %q", last)
		}
	}
	s.restartWith(next, sleeper)

	stopReaders()
	s.check(c.Flush(t.Context()))
	s.expect("listings", filled.at(math.MaxUint64, stop()))
}

// checkTakedowns has several clients each list a row, find it, take it down and look for it at every level that promises
// its absence, again and again until stop. No call may fail.
func (s *site) checkTakedowns(c *client.Collection[int64], clients int64) (stop func()) {
	running, cancel := context.WithCancel(s.t.Context())
	round := func(ctx context.Context, r client.Row[int64]) error {
		expect := func(hits int, level client.Level) error {
			found, err := c.Search(ctx, r.Vector, 1, client.Options{Level: level, Filter: fmt.Sprint("id == ", r.Key)})
			if err == nil && len(found.Hits) != hits {
				return fmt.Errorf("a search at level %v has %d hits, not %d", level, len(found.Hits), hits)
			}
			return err
		}
		return errors.Join(second(c.Insert(ctx, r)), expect(1, client.Strong), expect(1, client.Session),
			second(c.Delete(ctx, r.Key)), expect(0, client.Bounded), expect(0, client.Session), expect(0, client.Strong))
	}
	var group sync.WaitGroup
	var rounds atomic.Int64
	for range clients {
		group.Go(func() {
			for running.Err() == nil {
				key := rounds.Add(1)
				if err := round(context.Background(), row(key, 0)); err != nil {
					s.t.Errorf("key %d: %v", key, err)
					return
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		s.t.Logf("%d rows were listed and taken down", rounds.Load())
	})
	s.t.Cleanup(stop)
	return stop
}

// restartWith restarts nodes with another program, one at a time.
func (s *site) restartWith(program string, nodes ...*local.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Signal(syscall.SIGTERM)
		s.awaitExit(n)
		n.Argv[0] = program
		s.check(s.Launch(n))
		ctx, cancel := context.WithTimeout(s.t.Context(), patience)
		err := s.AwaitReady(ctx, n)
		cancel()
		s.check(err)
	}
}

func (s *site) awaitExit(n *local.Node) {
	s.t.Helper()
	s.until(patience, func() []string {
		if n.Running() {
			return []string{n.Name}
		}
		return nil
	})
}
