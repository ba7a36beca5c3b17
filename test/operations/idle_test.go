package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// awaitQuiescence waits until no log is ticking.
func (s *site) awaitQuiescence() { s.awaitZero("tidewater_stream_tick_age_seconds") }

// awaitZero waits until a gauge is zero for every replica.
func (s *site) awaitZero(gauge string) {
	s.until(patience, func() (others []string) {
		for _, node := range s.WithRole(meta.StreamRole) {
			metrics, err := localtest.Metrics(node)
			s.check(err)
			for name, age := range metrics {
				if strings.HasPrefix(name, gauge) && age != 0 {
					others = append(others, fmt.Sprint(node.Name, " ", name))
				}
			}
		}
		return others
	})
}

func TestIdleCollectionsQuiesceAndWake(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Meta: 1, Query: 1, Index: 1, Env: []string{"TIDEWATER_IDLE_AFTER=1s"}})
	read, written := s.create("read"), s.create("written")
	s.create("dropped")
	filled := s.fill(read, 10)
	before, err := read.Count(t.Context(), client.Options{Level: client.Strong})
	s.check(err)
	s.awaitQuiescence()
	s.until(patience, func() (unready []string) {
		for _, node := range s.Nodes {
			if status, err := node.Status(t.Context()); err != nil || !status.Ready || len(status.Problems) > 0 {
				unready = append(unready, fmt.Sprint(node.Name, status.Problems, err))
			}
		}
		return unready
	})

	after, err := read.Count(t.Context(), client.Options{Level: client.Bounded})
	s.check(err)
	if after.Count != before.Count || after.Snapshot <= before.Snapshot {
		t.Errorf("the count was %+v, and is %+v", before, after)
	}
	s.expect("read", filled)
	filled = s.fill(written, 10)
	s.check(s.client.Drop(t.Context(), "dropped"))
	s.awaitQuiescence() // That needs the new rows to have been sealed.
	s.expect("written", filled)
}

// The seal is late, so the shards wait only for their trims. Those then come as quickly as on a nearly full disk.
// One replica has copied its log meanwhile, and so has the row in its newest file.
func TestAQuietLogHoldsNoDeletedRow(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Query: 1, Index: 1, Env: []string{"TIDEWATER_IDLE_AFTER=1s"}})
	c, indexer := s.create("listings"), s.WithRole(meta.IndexRole)[0]
	indexer.Kill()
	const seller = "the seller of the deleted row"
	deleted := row(1, 1)
	deleted.Fields = map[string]any{"seller": seller}
	_, err := c.Insert(t.Context(), deleted)
	s.check(err)
	_, err = c.Delete(t.Context(), deleted.Key)
	s.check(err)
	logs := func() []string {
		return slices.DeleteFunc(s.holding([]byte(seller)), func(file string) bool { return !strings.HasSuffix(file, ".wal") })
	}
	s.awaitZero("tidewater_stream_lease_holders")
	copied := s.WithRole(meta.StreamRole)[0]
	copied.Kill()
	s.check(os.RemoveAll(copied.Dir))
	s.launch(copied)
	s.awaitReady(copied)
	if len(logs()) == 0 {
		t.Fatal("no log holds the row even now, so this proves nothing")
	}

	s.launch(indexer)
	s.awaitQuiescence()
	if left := logs(); len(left) > 0 {
		t.Errorf("nothing will trim these logs, which hold a deleted row: %v", left)
	}
}
