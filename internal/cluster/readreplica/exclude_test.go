package readreplica

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestASmallMaskIsListed(t *testing.T) {
	at := testSnapshot()
	e := newReplica(at).Exclude(NewMask(at, testView.Frontier))
	defer e.Release()
	if want := []schema.Key{{Int: 1}, {Int: 2}, {Int: 3}}; !slices.Equal(e.Exclude, want) || e.Masked != nil || e.Through[0] != 21 || e.Token != 21 {
		t.Errorf("got %+v with the token %v, want the keys %v through 21", e, e.Token, want)
	}
}

// Bug 53: each count or search built a map of every unsealed key.
func TestALargeMaskIsNamedAndSentInPages(t *testing.T) {
	for name, key := range map[string]func(int) schema.Key{
		"many keys": func(i int) schema.Key { return schema.Key{Int: int64(i)} },
		"long keys": func(i int) schema.Key { return schema.Key{Str: strings.Repeat("k", 1+i%400)} },
	} {
		t.Run(name, func(t *testing.T) {
			type changedKey struct {
				time    hlc.Timestamp
				deleted bool
				key     schema.Key
			}
			var want, got []changedKey
			mirror := growing.New(10)
			for i, size := range [][2]int{{150_000, 0}, {1, 1}, {65_537, 70_000}, {0, 3}} {
				c := &growing.Change{Time: hlc.Timestamp(11 + i)}
				for n := range size[0] + size[1] {
					k := key(len(want))
					want = append(want, changedKey{c.Time, n < size[0], k})
					if n < size[0] {
						c.Deletes = append(c.Deletes, k)
					} else {
						c.Rows.Append(schema.Row{Key: k})
					}
				}
				mirror.Append(c)
			}

			replica := newReplica(shardclient.Snapshot{})
			shared := &replica.host.shared
			var before, after runtime.MemStats
			m := Mask{shards: []*growing.Segment{mirror}, frontier: 10, snapshot: 12}
			runtime.ReadMemStats(&before)
			e := replica.Exclude(m)
			runtime.ReadMemStats(&after)
			if used := after.TotalAlloc - before.TotalAlloc; used > 2<<20 {
				t.Errorf("one read took %d bytes for a backlog of %d keys", used, len(want))
			}
			if len(e.Exclude) > 0 || len(e.Masked) != 1 || e.Masked[0].Through != 13 || e.Token != 13 {
				t.Fatalf("got %d keys, %v and the token %v; want the changes through 13", len(e.Exclude), e.Masked, e.Token)
			}

			ask := protocol.AskChangedKeys{Mirror: e.Masked[0].Mirror, From: protocol.KeyPosition{Through: 10}}
			for ask.From.Through < 14 {
				var page protocol.ChangedKeys
				sent, err := shared.serve(t.Context(), ask)
				body := codec.Marshal(&sent)
				if err == nil {
					err = codec.Unmarshal(body, &page)
				}
				if err != nil || len(body) > 2*changedKeysPageBytes || page.Next == ask.From {
					t.Fatalf("from %v: got %d bytes up to %v, and %v", ask.From, len(body), page.Next, err)
				}
				for _, run := range page.Runs {
					for _, k := range run.Keys {
						got = append(got, changedKey{run.Time, run.Deleted, k})
					}
				}
				ask.From = page.Next
			}
			if !slices.Equal(got, want) {
				t.Errorf("the pages have %d keys, which are not the %d that changed", len(got), len(want))
			}
			e.Release()
			if _, err := shared.serve(t.Context(), ask); !errors.Is(err, failure.NotServed) {
				t.Errorf("after the read had ended: got %v", err)
			}
		})
	}
}

// A delete after the snapshot is counted on the sealed side, so it must be on the growing side too, and no later one.
func TestBothSidesOfACountHonourTheSameDeletes(t *testing.T) {
	mirror, written := growing.New(10), &growing.Change{Time: 11}
	for i := range int64(3) {
		written.Rows.Append(schema.Row{Key: schema.Key{Int: i}})
	}
	mirror.Append(written)
	remove := func(at hlc.Timestamp, key int64) {
		c := &growing.Change{Time: at}
		c.Deletes = []schema.Key{{Int: key}}
		mirror.Append(c)
	}
	remove(13, 0)
	at := shardclient.Snapshot{Time: 12, Shards: []*growing.Segment{mirror}}
	hidden := newReplica(at).Exclude(NewMask(at, testView.Frontier))
	defer hidden.Release()
	remove(14, 1)
	count := read.Count(nil)
	got := finishAt(t, at, Read{Request: count, Asked: count.Collector, Through: hidden.Through})
	if got.Err != nil || got.Count != 2 {
		t.Errorf("got %+v, want a count of 2", got)
	}
}
