package operations

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/standby"
)

var standbySeed = flag.Uint64("standby-seed", 0, "the seed of TestAPromotedStandbyHasWhatItReports; 0 picks one")

// offline runs a command that needs no node.
func (s *site) offline(args ...string) (string, error) {
	out, err := exec.CommandContext(s.t.Context(), s.Nodes[0].Argv[0], args...).CombinedOutput()
	s.t.Logf("$ tidewater %s\n%s", strings.Join(args, " "), out)
	return string(out), err
}

// copier is a running 'tidewater standby'.
type copier struct {
	*exec.Cmd
	output string // a file
}

func (s *site) startCopier(to string) copier {
	output, err := os.Create(filepath.Join(s.t.TempDir(), "output"))
	s.check(err)
	defer output.Close()
	cmd := exec.CommandContext(s.t.Context(), s.Nodes[0].Argv[0], "standby", "--from", filepath.Join(s.Dir, "store"), "--to", to, "--metrics", "127.0.0.1:0")
	cmd.Stdout, cmd.Stderr = output, output
	s.check(cmd.Start())
	c := copier{cmd, output.Name()}
	s.t.Cleanup(c.kill)
	return c
}

func (c copier) kill() {
	_ = c.Process.Kill() // It may have ended.
	_ = c.Wait()
}

func (c copier) said() string {
	text, _ := os.ReadFile(c.output)
	return string(text)
}

// awaitCopy waits until a standby has all that has been sealed so far.
func (s *site) awaitCopy(to string) {
	s.t.Helper()
	store, err := blob.Open(to)
	s.check(err)
	now := time.Now()
	s.eventually("the standby to catch up", func() bool {
		c, _ := standby.Latest(s.t.Context(), store)
		return c.Began.After(now)
	})
}

func TestAPromotedStandbyHasWhatItReports(t *testing.T) {
	t.Parallel()
	seed := *standbySeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Log("-standby-seed", seed)
	random, ctx := rand.New(rand.NewPCG(seed, 0)), t.Context()
	pause := func() { time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond) }
	s, to := start(t, local.Options{Stream: 3, Query: 2, Index: 1}), t.TempDir()
	c := s.create("listings")
	s.keepChanges(c, 3600)
	filled := s.fill(c, 500)
	k := &consumer{site: s, rows: rows{}, ops: map[string]int{}}
	k.read(c, 1)
	copying := s.startCopier(to)
	s.awaitCopy(to)
	stop := s.churn(c, 500)
	for range 2 {
		pause()
		copying.kill()
		copying = s.startCopier(to)
	}
	s.check(c.Compact(ctx))
	pause()
	if seed%4 < 2 {
		copying.kill()
	}
	changes := stop()
	for _, n := range s.Nodes {
		n.Kill()
	}

	if out, err := s.offline("promote", "--store", to); err == nil || !strings.Contains(out, "--accept-data-loss") {
		t.Fatal("a promotion needs no consent")
	}
	meta := slices.Clone(s.WithRole("meta")[0].Argv[1:])
	if out, err := s.offline(append(meta, "--store", to, "--dir", t.TempDir())...); err == nil || !strings.Contains(out, "the store is a standby") {
		t.Fatal("a node starts on a standby")
	}
	out, err := s.offline("promote", "--store", to, "--accept-data-loss")
	s.check(err)
	reported, err := strconv.ParseUint(regexp.MustCompile(`timestamp (\d+)`).FindStringSubmatch(out)[1], 10, 64)
	s.check(err)
	want := filled.at(client.Timestamp(reported), changes)

	layout := []string{"local", "remote"}[seed%2]
	second := start(t, local.Options{Stream: 3, Query: 2, Index: 1, Gateways: 2, Store: to, Env: []string{"TIDEWATER_READ_REPLICA=" + layout}})
	second.expect("listings", want)
	c = second.open("listings")
	for _, err := range c.Changes(ctx, client.FeedOptions{From: k.cursor}) {
		if err == nil {
			t.Fatal("a cursor of the primary's, which may be past the standby, is still good")
		}
		break
	}

	// The new cluster takes writes, seals, compacts and restarts like any other.
	_, err = c.Insert(ctx, row(1000, 1))
	s.check(err)
	_, err = c.Delete(ctx, 1, 2, 3)
	s.check(err)
	want[1000] = 1
	for _, key := range []int64{1, 2, 3} {
		delete(want, key)
	}
	restarted := second.WithRole("stream")[random.IntN(3)]
	restarted.Kill()
	second.launch(restarted)
	second.awaitReady(restarted)
	s.check(c.Compact(ctx))
	second.expect("listings", want)
	k = &consumer{site: second, rows: rows{}, ops: map[string]int{}}
	k.read(c, 0)
	if fmt.Sprint(k.rows) != fmt.Sprint(want) {
		t.Fatalf("the feed gives %d rows, which are not the collection's %d", len(k.rows), len(want))
	}
}

func TestTakedownsOutliveAPromotion(t *testing.T) {
	t.Parallel()
	s, to, ctx := start(t, local.Options{Stream: 3, Query: 1, Index: 1}), t.TempDir(), t.Context()
	c, err := client.Create[int64](ctx, s.client, client.Spec{Name: "listings", Dim: 4, Shards: 2, Fields: []client.Field{{Name: "version", Type: client.Int64, Nullable: true}}})
	s.check(err)
	s.check(s.client.CreateAlias(ctx, "live", "listings"))
	s.create("empty")
	want := s.fill(c, 10)
	const mark = "a listing that must be erased"
	_, err = c.Insert(ctx, client.Row[int64]{Key: 20, Vector: row(20, 0).Vector, Fields: map[string]any{"title": mark}})
	s.check(errors.Join(err, c.Flush(ctx)))
	copying := s.startCopier(to)
	s.awaitCopy(to)
	isMarked := func() (found bool) {
		_ = filepath.WalkDir(to, func(path string, _ os.DirEntry, _ error) error { // Files come and go.
			data, _ := os.ReadFile(path)
			found = found || bytes.Contains(data, []byte(mark))
			return nil
		})
		return found
	}
	if !isMarked() {
		t.Fatal("the standby lacks a sealed row")
	}
	reply, err := http.Get(regexp.MustCompile(`http://\S+/metrics`).FindString(copying.said()))
	s.check(err)
	page, err := io.ReadAll(reply.Body)
	s.check(errors.Join(err, reply.Body.Close()))
	s.mentions(string(page), "tidewater_standby_lag_seconds ")

	_, err = c.Delete(ctx, 20)
	s.check(errors.Join(err, apply(ctx, c, Event{Key: 0, Version: 5})))
	_, err = c.Ban(ctx, "counterfeit", 1)
	s.check(errors.Join(err, c.Compact(ctx)))
	s.awaitCopy(to)
	s.eventually("the standby to erase the deleted row", func() bool { return !isMarked() })
	copying.kill()

	// The standby gets the next ban, as if the copier had been killed before its view, and none of what follows.
	_, err = c.Ban(ctx, "stolen", 2)
	s.check(errors.Join(err, c.Flush(ctx)))
	primary, err := blob.Open(filepath.Join(s.Dir, "store"))
	s.check(err)
	store, err := blob.Open(to)
	s.check(err)
	_, err = ban.NewLedger(store, "listings").Save(ctx, ban.NewLedger(primary, "listings").Source())
	s.check(err)
	_, err = c.Delete(ctx, 3, 4)
	s.check(err)
	_, err = c.Ban(ctx, "recalled", 5)
	s.check(errors.Join(err, c.Flush(ctx)))

	out, err := s.offline("promote", "--store", to, "--accept-data-loss")
	s.check(err)
	s.mentions(out, "The primary is fenced", "empty has no rows")
	s.eventually("the primary to refuse calls", func() bool {
		_, errWrite := c.Insert(ctx, row(30, 0))
		_, errRead := c.Get(ctx, []int64{9}, client.Options{})
		return errWrite != nil && errRead != nil && strings.Contains(errRead.Error(), "promoted")
	})
	if out, err := s.offline("standby", "--from", filepath.Join(s.Dir, "store"), "--to", to); err == nil || !strings.Contains(out, "has been promoted") {
		t.Fatal("the copying goes on after a promotion")
	}

	second := start(t, local.Options{Stream: 3, Query: 1, Index: 1, Store: to})
	for _, key := range []int64{0, 1, 2} {
		delete(want, key)
	}
	second.expect("live", want)
	second.expect("empty", rows{})
	c = second.open("live")
	for _, key := range []int64{1, 2} {
		if _, err := c.Insert(ctx, row(key, 1)); !errors.Is(err, client.ErrBanned) {
			t.Fatalf("an insert of the banned key %d gave %v", key, err)
		}
	}
	s.check(apply(ctx, c, Event{Key: 0, Version: 4, Vector: row(0, 4).Vector}))
	second.expect("live", want)
	s.check(apply(ctx, c, Event{Key: 0, Version: 6, Vector: row(0, 6).Vector}))
	_, err = c.Insert(ctx, row(4, 7))
	s.check(err)
	want[0], want[4] = 6, 7

	second.refuses("not the former primary's", "repeat-takedowns", to)
	for range 2 {
		second.mentions(second.run("repeat-takedowns", filepath.Join(s.Dir, "store")), "and stay: 4")
	}
	delete(want, 3)
	delete(want, 5)
	second.expect("live", want)
	_, err = c.Insert(ctx, row(5, 1))
	if !slices.Equal(client.BannedKeys[int64](err), []int64{5}) {
		t.Fatalf("an insert of a key that the primary banned last gave %v", err)
	}
}
