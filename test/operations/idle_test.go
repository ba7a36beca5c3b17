package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// awaitQuiescence waits until no log is ticking.
func (s *site) awaitQuiescence() {
	s.until(patience, func() (ticking []string) {
		for _, node := range s.WithRole(meta.StreamRole) {
			metrics, err := localtest.Metrics(node)
			s.check(err)
			for name, age := range metrics {
				if strings.HasPrefix(name, "tidewater_stream_tick_age_seconds") && age != 0 {
					ticking = append(ticking, fmt.Sprint(node.Name, " ", name))
				}
			}
		}
		return ticking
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
