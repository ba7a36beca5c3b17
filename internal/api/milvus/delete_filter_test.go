package milvus

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/test/regression"
)

// twinShard is a gateway with one shard, whose rows all match. A test may pause each scan and each delete.
type twinShard struct {
	*stub
	written            map[int64]hlc.Timestamp // the live rows
	clock              hlc.Timestamp
	ended              time.Time      // when the other attempt did
	owed               map[int64]bool // the rows that were written between the other attempt's first snapshot and this one's
	recordsEnds        bool           // the other attempt is a real one, whose writes set ended
	nowTakes           time.Duration
	scans, deletes     int
	onScan, onDeleting func(n int)
}

func newTwinShard(t *testing.T) (*twinShard, *server) {
	stub, s := newStub(t)
	g := &twinShard{stub: stub, written: map[int64]hlc.Timestamp{1: 1, 2: 1}, clock: 1, onScan: func(int) {}, onDeleting: func(int) {}}
	s.gateway = g
	g.onWrite = func(m gateway.Mutation) error {
		if g.supersedes(m.Retry) {
			return failure.Invalid.Errorf("%w", shardclient.ErrSuperseded)
		}
		if m.Confirm && !m.Retry.DryRun && g.recordsEnds {
			g.ended = time.Now()
		}
		return nil
	}
	return g, s
}

func (g *twinShard) supersedes(r shardclient.Retry) bool {
	return r.Unkeyed && r.Fingerprint != 0 && !r.New && !r.Earliest.IsZero() && r.Earliest.Before(g.ended)
}

func (g *twinShard) covers(r shardclient.Retry, key int64) bool {
	return r.Unkeyed && r.Fingerprint != 0 && r.Began != 0 && !g.ended.IsZero() && !g.owed[key]
}

func (g *twinShard) Now(ctx context.Context, _ catalog.ID) (hlc.Timestamp, error) {
	err := wait.Sleep(ctx, g.nowTakes)
	return g.clock, err
}

func (g *twinShard) upsert(key int64) {
	g.clock++
	g.written[key] = g.clock
}

// endTwin has an identical call end after a pause. Row 1 is then listed again.
func (g *twinShard) endTwin(pause time.Duration) {
	time.Sleep(pause)
	clear(g.written)
	g.ended = time.Now()
	time.Sleep(time.Millisecond)
	g.upsert(1)
}

func (g *twinShard) Read(context.Context, catalog.ID, gateway.Query) (gateway.Answer, error) {
	g.scans++
	g.onScan(g.scans)
	var hits []read.Hit
	for key := range int64(3) {
		if g.written[key] != 0 {
			hits = append(hits, read.Hit{Row: schema.Row{Key: schema.Key{Int: key}}})
		}
	}
	return gateway.Answer{Results: []read.Result{{Hits: hits}}, Snapshot: g.clock}, nil
}

func (g *twinShard) WriteIf(_ context.Context, _ catalog.ID, m gateway.Mutation, c protocol.Condition) (_ hlc.Timestamp, skipped []schema.Key, _ error) {
	if m.Retry.DryRun {
		return 0, slices.DeleteFunc(slices.Clone(m.Deletes), func(key schema.Key) bool { return !g.covers(m.Retry, key.Int) }), nil
	}
	g.deletes++
	g.onDeleting(g.deletes)
	for _, key := range m.Deletes {
		if at := g.written[key.Int]; at != 0 && !g.covers(m.Retry, key.Int) && (at <= c.UnchangedSince || c.OrMatches != nil && !g.supersedes(m.Retry)) {
			delete(g.written, key.Int)
		} else {
			skipped = append(skipped, key)
		}
	}
	return g.clock, skipped, nil
}

func (g *twinShard) delete(ctx context.Context, s *server) error {
	_, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "n == 1"})
	return err
}

// Bugs 146 and 195. The hooks play a retry that ends while the first attempt is held up.
func TestADeleteByFilterSparesARowListedAfterItsRetry(t *testing.T) {
	const soon = protocol.RaceWindow / 4
	for name, c := range map[string]struct {
		bug  int
		play func(*twinShard)
	}{
		"a quick retry, before the scan": {195, func(g *twinShard) {
			g.onScan = func(n int) {
				if n == 1 {
					g.endTwin(soon)
				}
			}
		}},
		"a quick retry, before the delete": {195, func(g *twinShard) {
			g.onDeleting = func(n int) {
				if n == 1 {
					g.endTwin(soon)
				}
			}
		}},
		"a retry, before the delete of a rewritten row": {146, func(g *twinShard) {
			g.onDeleting = func(n int) {
				switch n {
				case 1:
					g.upsert(1)
				case 2:
					g.endTwin(time.Second)
				}
			}
		}},
		"a retry, before the delete of a rewritten row that it does not cover": {146, func(g *twinShard) {
			g.owed = map[int64]bool{1: true}
			g.onDeleting = func(n int) {
				switch n {
				case 1:
					g.upsert(1)
				case 2:
					g.endTwin(time.Second)
				}
			}
		}},
		"a quick retry, before a slow first snapshot": {195, func(g *twinShard) {
			g.nowTakes, g.owed = time.Second, map[int64]bool{1: true}
			g.onScan = func(n int) {
				if n == 1 {
					g.endTwin(0)
					g.ended = g.ended.Add(-soon) // It ended while the attempt was waiting.
				}
			}
		}},
		"a quick retry, after some rows were deleted": {195, func(g *twinShard) {
			g.onDeleting = func(n int) {
				if n == 1 {
					g.upsert(1)
				}
			}
			g.onScan = func(n int) {
				if n == 2 {
					g.endTwin(soon)
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var kept bool
			synctest.Test(t, func(t *testing.T) {
				g, s := newTwinShard(t)
				c.play(g)
				_ = g.delete(sdkCall(t, s, sdkretry.Go)(0), s) // Nobody reads the first attempt's reply.
				if g.ended.IsZero() {
					t.Fatal("set-up: the retry did not run")
				}
				kept = g.written[1] != 0
			})
			if !kept {
				regression.Fatalf(t, c.bug, "the first attempt erased a row that was listed after its retry had ended")
			}
		})
	}
}

// Bug 207. The retry overtakes the first attempt's snapshot, and row 1 is written between theirs, so the retry does not cover it.
func TestADeleteByFilterSparesARowThatItsRetryMissed(t *testing.T) {
	id := []string{"tidewater-retry-id", strings.Repeat("a", 32), "tidewater-retry-expiry", "946684860000"}
	for name, c := range map[string]struct {
		timeout time.Duration
		headers []string
	}{
		"a plain call":    {time.Minute, nil},
		"a short timeout": {protocol.RaceWindow / 2, nil},
		"a retry ID":      {time.Minute, id},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newTwinShard(t)
			call := sdkCall(t, s, sdkretry.Go)
			attempt := func(number string) error {
				ctx, cancel := context.WithTimeout(call(0, append([]string{"x-retry-attempty", number}, c.headers...)...), c.timeout)
				defer cancel()
				return g.delete(ctx, s)
			}
			g.nowTakes, g.owed, g.recordsEnds = protocol.FirstBackoff, map[int64]bool{1: true}, true
			g.onScan = func(n int) {
				if n > 1 {
					return
				}
				if err := attempt("1"); err != nil {
					t.Errorf("%s: the retry failed: %v", name, err)
				}
				time.Sleep(time.Millisecond)
				g.upsert(1)
			}
			_ = attempt("0") // Nobody reads its reply.
			if g.written[1] == 0 || g.written[2] != 0 {
				t.Errorf("%s: only the row that was written after the retry returned should be left: %v", name, g.written)
			}
		})
	}
}

// Bug 795.
func TestARetriedDeleteByFilterIsHeldBriefly(t *testing.T) {
	id := []string{"tidewater-retry-id", strings.Repeat("a", 32), "tidewater-retry-expiry", "946684860000"}
	for limit, headers := range map[time.Duration][]string{100 * time.Millisecond: nil, 20 * time.Millisecond: id} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newTwinShard(t)
			ctx := sdkCall(t, s, sdkretry.Go)(0, append([]string{"x-retry-attempty", "1"}, headers...)...)
			began := time.Now()
			if err := g.delete(ctx, s); err != nil || time.Since(began) > limit {
				t.Errorf("with the headers %v, it took %v, where %v is allowed: %v", headers, time.Since(began), limit, err)
			}
		})
	}
}

// Bug 260. The call has deleted row 0 when an identical one ends, which began before any of the rows were listed.
func TestADeleteByFilterGoesOnAfterAnIdenticalOneEnds(t *testing.T) {
	for name, c := range map[string]struct {
		rewritten, owed bool // what is true of row 2
		left            int
		fails           bool
	}{
		"no row changes":                  {owed: true},
		"a covered row is written":        {rewritten: true, left: 1},
		"a row that it owes is rewritten": {rewritten: true, owed: true, left: 1, fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newTwinShard(t)
			g.written[0], g.owed = 1, map[int64]bool{1: true, 2: c.owed}
			g.onDeleting = func(n int) {
				if n == 1 { // The shard skips two rows, which stand for a second page.
					g.written = map[int64]hlc.Timestamp{0: 1}
				}
			}
			g.onScan = func(n int) {
				if n != 2 {
					return
				}
				time.Sleep(time.Second)
				g.ended, g.written[1], g.written[2] = time.Now(), 1, 1
				if c.rewritten {
					g.upsert(2)
				}
			}
			err := g.delete(sdkCall(t, s, sdkretry.Go)(0), s)
			if g.written[1] != 0 || len(g.written) != c.left || errors.Is(err, failure.Unknown) != c.fails || !c.fails && err != nil {
				t.Errorf("%s: the rows are %v, and the error is %v", name, g.written, err)
			}
		})
	}
}

// pagedShard is a twinShard that pins snapshots, and whose scans have filters and limits. The filters may test only the key.
type pagedShard struct{ *twinShard }

func (g pagedShard) Read(_ context.Context, _ catalog.ID, q gateway.Query) (gateway.Answer, error) {
	if q.Page == nil {
		g.scans++
		g.onScan(g.scans)
	}
	at, request := g.clock, q.Requests[0]
	if q.Page != nil && q.Page.Snapshot != 0 {
		at = q.Page.Snapshot
	}
	var hits []read.Hit
	for _, n := range slices.Sorted(maps.Keys(g.written)) {
		if key := (schema.Key{Int: n}); len(hits) < request.Limit && g.written[n] <= at && request.Filter.Match(key, nil) {
			hits = append(hits, read.Hit{Row: schema.Row{Key: key}})
		}
	}
	return gateway.Answer{Results: []read.Result{{Hits: hits}}, Snapshot: at}, nil
}

// Bug 260. The shard cannot say that any key is covered, as after its log has been trimmed.
func TestALongDeleteByFilterTellsNewRowsByItsSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newTwinShard(t)
		const listed = read.MaxLimit + 10
		s.gateway, g.owed = pagedShard{g}, map[int64]bool{listed: true}
		for key := range int64(listed) {
			g.written[key], g.owed[key] = 1, true
		}
		g.onScan = func(n int) {
			if n == 2 {
				time.Sleep(time.Second)
				g.ended = time.Now()
				g.upsert(listed)
			}
		}
		_, err := s.delete(sdkCall(t, s, sdkretry.Go)(0), &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "id >= 0"})
		if err != nil || len(g.written) != 1 || g.written[listed] == 0 {
			t.Errorf("only the new row should be left, but %d are, and the error is %v", len(g.written), err)
		}
	})
}

// Bug 260. pymilvus with _async=True could not answer a challenge.
func TestADeleteByFilterWithASlowFirstSnapshotIsNotChallenged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newTwinShard(t)
		g.nowTakes = protocol.RaceWindow / 2
		ends := time.Now().Add(g.nowTakes / 2) // An identical call does.
		g.onWrite = func(m gateway.Mutation) error {
			if time.Now().After(ends) {
				return conflicting(m)
			}
			return nil
		}
		if err := g.delete(sdkCall(t, s, sdkretry.Python)(0), s); err != nil {
			t.Error(err)
		}
	})
}

// The call must not be challenged, since pymilvus with _async=True cannot answer.
func TestANewDeleteByFilterSucceedsBesideIdenticalOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newTwinShard(t)
		// Row 1 was written after the others scanned, and goes on being rewritten, so only this call can remove it.
		g.owed = map[int64]bool{1: true}
		g.onScan = func(int) { g.endTwin(time.Millisecond) }
		g.onDeleting = func(int) { g.upsert(1) }
		err := g.delete(sdkCall(t, s, sdkretry.Go)(0), s)
		if err != nil || len(g.written) > 0 {
			t.Errorf("%d rows are left, and the error is %v", len(g.written), err)
		}
	})
}

func TestANewDeleteByFilterOutlastsAnIdenticalOneThatEndsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newTwinShard(t)
		g.owed = map[int64]bool{1: true} // It was written after the other call had scanned, so only this one can remove it.
		g.onScan = func(n int) {
			if n == 1 {
				g.endTwin(time.Second)
			}
		}
		err := g.delete(sdkCall(t, s, sdkretry.Go)(0), s)
		if len(g.written) > 0 {
			regression.Fatalf(t, 260, "%d rows are left, and the error is %v", len(g.written), err)
		}
	})
}
