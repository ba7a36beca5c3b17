package operations

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

var feedSeed = flag.Uint64("feed-seed", 0, "the seed of TestReplayingTheFeedGivesTheRows; 0 picks one")

func (s *site) keepChanges(c *client.Collection[int64], seconds int) {
	s.t.Helper()
	s.check(c.SetProperties(s.t.Context(), map[string]string{"tidewater.changes.retention.seconds": fmt.Sprint(seconds)}))
}

// consumer applies a change feed to a map, as docs/guide/change-feed.md shows, and checks its order.
type consumer struct {
	*site
	rows     rows
	cursor   string
	resolved client.Timestamp
	seen     []change
	ops      map[string]int
}

// read applies up to so many entries, or else all that the writes so far have made.
func (k *consumer) read(c *client.Collection[int64], limit int) {
	k.t.Helper()
	for next, err := range c.Changes(k.t.Context(), client.FeedOptions{From: k.cursor}) {
		k.check(err)
		if next.Op != client.OpResolved && next.Time <= k.resolved || next.Time < k.resolved {
			k.t.Fatalf("%+v comes after %d was resolved", next, k.resolved)
		}
		switch next.Op {
		case client.OpUpsert:
			k.rows[next.Key] = next.Vector[0]
			k.seen = append(k.seen, change{next.Time, next.Key, next.Vector[0]})
		case client.OpDelete:
			delete(k.rows, next.Key)
			k.seen = append(k.seen, change{next.Time, next.Key, 0})
		case client.OpResolved:
			k.resolved = next.Time
		}
		k.ops[strings.TrimSpace(string(next.Op)+" "+next.Cause)]++
		k.cursor = next.Cursor
		limit--
		if limit == 0 {
			return
		}
	}
}

func TestReplayingTheFeedGivesTheRows(t *testing.T) {
	t.Parallel()
	seed := *feedSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Log("-feed-seed", seed)
	random, ctx := rand.New(rand.NewPCG(seed, 0)), t.Context()
	s := start(t, local.Options{Gateways: 2, Stream: 3, Query: 2, Index: 1})
	name, c := "listings", s.create("listings")
	s.keepChanges(c, 3600)
	s.check(s.client.CreateAlias(ctx, "live", name))
	c = s.open("live")

	const keys = 300
	model, written := rows{}, map[float32]bool{}
	k := &consumer{site: s, rows: rows{}, ops: map[string]int{}}
	write := func() {
		first := random.Int64N(keys)
		switch roll := random.IntN(10); {
		case roll < 6:
			var batch []client.Row[int64]
			for key := first; key <= first+random.Int64N(30); key++ {
				version := float32(len(written) + 1)
				batch, model[key], written[version] = append(batch, row(key, version)), version, true
			}
			_, err := c.Insert(ctx, batch...)
			s.check(err)
		case roll < 9:
			_, err := c.Delete(ctx, first, first+1)
			s.check(err)
			delete(model, first)
			delete(model, first+1)
		default:
			_, err := c.Insert(ctx, row(first, -1))
			s.check(err)
			_, err = c.DeleteWhere(ctx, fmt.Sprintf("id >= %d and id < %d", first, first+5))
			s.check(err)
			maps.DeleteFunc(model, func(key int64, _ float32) bool { return key >= first && key < first+5 })
		}
	}
	restart := func(role string) func() {
		return func() {
			nodes := s.WithRole(role)
			n := nodes[random.IntN(len(nodes))]
			n.Kill()
			s.launch(n)
			s.awaitReady(n)
		}
	}
	events := []func(){
		restart("stream"), restart("meta"), restart("gateway"),
		func() { s.check(c.Compact(ctx)) },
		func() { s.check(s.client.Rename(ctx, name, "renamed")); name = "renamed" },
		func() {
			s.check(s.client.AddField(ctx, name, client.Field{Name: "price", Type: client.Int64, Nullable: true}))
			c = s.open("live")
		},
		func() {
			id, err := c.Ban(ctx, "counterfeit", 7)
			s.check(err)
			s.check(c.Unban(ctx, "a mistake", id, 7))
			delete(model, 7)
		},
		func() {
			s.post("collections/truncate", `"collectionName": "live"`, `"code":0`)
			clear(model)
		},
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	for _, event := range events {
		for range 25 {
			write()
		}
		event()
		k.read(c, 1+random.IntN(300))
	}
	for range 25 {
		write()
	}
	k.read(c, 0)
	s.expect(name, model)
	if !maps.Equal(k.rows, model) {
		t.Fatalf("the feed gives %d rows, which are not the collection's %d", len(k.rows), len(model))
	}
	for _, next := range k.seen {
		if next.version > 0 && !written[next.version] {
			t.Fatalf("%+v was never written, or came twice", next)
		}
		delete(written, next.version)
	}
	if len(written) > 0 {
		t.Fatalf("%d writes are not in the feed", len(written))
	}
	for _, op := range []string{"delete delete", "delete filter", "delete ban", "delete truncate", "ban", "unban", "definition"} {
		if k.ops[op] == 0 {
			t.Errorf("the feed has no %q among %v", op, k.ops)
		}
	}
	again := &consumer{site: s, rows: rows{}, ops: map[string]int{}}
	again.read(c, 0)
	if !slices.Equal(again.seen, k.seen) {
		t.Fatal("a second consumer, which never stopped, got other changes")
	}
}

func (s *site) segmentsHolding(marks ...[]byte) []string {
	return slices.DeleteFunc(s.holding(marks...), func(file string) bool { return !strings.Contains(file, "/changes/") })
}

// The lost writes reach a log segment, since only the index node is down, but never a view.
func TestTheFeedNeverHasAWriteThatARecoveryGivesUp(t *testing.T) {
	s := startLaggingAfter(t, func(s laggingShard) { s.keepChanges(s.c, 3600) }, "", true)
	lost := row(5, 0.625)
	_, err := s.c.Insert(t.Context(), lost)
	s.check(err)
	s.eventually("a log segment to have that row", func() bool { return len(s.segmentsHolding(codec.FloatBytes(lost.Vector))) > 0 })
	s.leader.Kill()
	s.complete.Kill()
	s.launch(s.lagging, s.spare())
	s.refuses("add --accept-data-loss", "force-recover")
	s.run("force-recover", "--accept-data-loss")
	s.launch(s.WithRole("index")[0])
	k := &consumer{site: s.site, rows: rows{}, ops: map[string]int{}}
	k.read(s.c, 0)
	want := rows{2: 0, 3: 0}
	s.expect("listings", want)
	if !maps.Equal(k.rows, want) {
		t.Fatalf("the feed gives %v", k.rows)
	}
}

type feedLine struct {
	Op, Cursor, Cause string
	Ts                uint64
	Key               int64
	Row               map[string]any
}

// changes runs the command, and returns its upserts and deletes, and its last cursor.
func (s *site) changes(args ...string) (lines []feedLine, cursor string) {
	s.t.Helper()
	var last feedLine
	for text := range strings.Lines(s.run(append([]string{"changes"}, args...)...)) {
		last = feedLine{}
		s.check(json.Unmarshal([]byte(text), &last))
		if last.Ts == 0 && last.Op != "resolved" || last.Cursor == "" {
			s.t.Fatalf("a line lacks its time or cursor: %s", text)
		}
		if last.Op == "upsert" || last.Op == "delete" {
			lines = append(lines, last)
		}
	}
	if last.Op != "resolved" {
		s.t.Fatalf("the last line is %+v", last)
	}
	return lines, last.Cursor
}

func TestAConsumerBeginsFromAnExportAndItsCursorExpires(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Query: 2, Index: 1})
	ctx, c := t.Context(), s.create("listings")
	s.fill(c, 100)
	s.refuses("has no change feed", "changes", "listings")
	s.keepChanges(c, 3600)
	_, err := c.Delete(ctx, 1)
	s.check(err)
	exported := regexp.MustCompile(`timestamp (\d+)`).FindStringSubmatch(s.run("export", "listings", filepath.Join(t.TempDir(), "rows.parquet")))[1]

	const mark = "the seller of a row that is taken down"
	vector := []float32{0.5, 0.25, 0.123, 0.456}
	_, err = c.Insert(ctx, client.Row[int64]{Key: 0, Vector: vector, Fields: map[string]any{"seller": mark}})
	s.check(err)
	_, err = c.Delete(ctx, 0)
	s.check(err)
	lines, end := s.changes("listings", "--from", exported)
	if len(lines) != 2 || lines[0].Row["seller"] != mark || fmt.Sprint(lines[0].Row["vector"]) != fmt.Sprint(vector) || lines[1].Op != "delete" {
		t.Fatalf("after the export came %+v", lines)
	}
	if all, _ := s.changes("listings"); len(all) != 3 || all[0].Key != 1 {
		t.Fatalf("the feed has %+v", all)
	}
	if rest, _ := s.changes("listings", "--from", lines[0].Cursor); len(rest) != 1 {
		t.Fatalf("after the upsert came %+v", rest)
	}
	s.post("changes/list", `"limit": 1, "cursor": "`+exported+`"`, `"op":"upsert"`, `"key":0`, mark)
	s.refuses("neither a cursor", "changes", "listings", "--from", end[:len(end)-2])
	s.keepChanges(s.create("other"), 3600)
	s.refuses("another collection", "changes", "other", "--from", end)

	segments := func() []string { return s.segmentsHolding([]byte(mark), codec.FloatBytes(vector)) }
	if len(segments()) == 0 {
		t.Fatal("no log segment has the row even now, so the search proves nothing")
	}
	s.keepChanges(c, 1)
	s.until(time.Minute, segments)
	s.refuses("the cursor has expired", "changes", "listings", "--from", lines[0].Cursor)
	for _, err := range c.Changes(ctx, client.FeedOptions{From: exported}) {
		if !errors.Is(err, client.ErrCursorExpired) {
			t.Fatalf("an old export's feed gave %v", err)
		}
	}
}
