package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/local"
)

// expectShards waits until a collection's shards are the only logs that are led or kept.
func (s *site) expectShards(name string, shards int) {
	s.t.Helper()
	var want []string
	for i := range shards {
		want = append(want, fmt.Sprintf("%s/%d", name, i))
	}
	s.eventually(fmt.Sprintf("only %v to be left", want), func() bool {
		var led []string
		replicas := 0
		for _, n := range s.WithRole("stream") {
			status, err := n.Status(s.t.Context())
			s.check(err)
			held, err := admin.NewClient(n.StatusURL, s.caller).Holdings(s.t.Context())
			s.check(err)
			led, replicas = append(led, status.LeaderOf...), replicas+held.Replicas
		}
		slices.Sort(led)
		return slices.Equal(led, want) && replicas == 3*shards
	})
}

// beginReshard starts a reshard that is known not to finish, and leaves it.
func (s *site) beginReshard(name string, shards int) {
	s.t.Helper()
	err := admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller).Reshard(s.t.Context(), name, shards)
	if failure.CodeOf(err) != failure.Unknown {
		s.t.Fatalf("the reshard should still be under way, but its result is %v", err)
	}
}

func TestReshardingUnderChurnKeepsRowsAndTakedowns(t *testing.T) {
	t.Parallel()
	s, place := start(t, local.Options{Query: 1, Index: 1}), t.TempDir()
	c := s.create("a")
	all := s.fill(c, 300)
	s.run("backup", "a", place)
	s.refuses("1 to 64 shards", "reshard", "a", "0")
	s.refuses("does not exist", "reshard", "b", "3")

	stop := s.churn(c, 200)
	for i, shards := range []int{5, 5, 1, 3} {
		s.delete("a", int64(200+i))
		s.run("reshard", "a", fmt.Sprint(shards))
		s.expectShards("a", shards)
	}
	changes := stop()
	s.expect("a", all.at(changes[len(changes)-1].at, changes).less(200, 201, 202, 203))

	// The record of takedowns spans four generations of logs, and has no gap.
	want := all.less(200, 201, 202, 203)
	for _, change := range changes {
		if change.version == 0 {
			delete(want, change.key)
		}
	}
	s.restoreAs("a", place, "beside", want)
	s.drop("a")
	s.restoreAs("a", place, "a", want)
}

func TestADropInTheMiddleOfAReshardLosesNoTakedown(t *testing.T) {
	for point, role := range map[string]string{"reshard/close": "stream", "reshard/retire": "meta"} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			s, place := start(t, local.Options{Query: 1, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}}), t.TempDir()
			c := s.create("a")
			all := s.fill(c, 100)
			s.run("backup", "a", place)
			for _, n := range s.WithRole(role) {
				s.setFailpoint(n, point, "fail")
			}
			s.delete("a", 1)
			s.beginReshard("a", 3)
			s.mentions(s.run("status"), "RESHARDING", "a/next-2")
			s.delete("a", 2)
			s.check(c.Flush(t.Context()))
			s.delete("a", 3)
			s.drop("a")
			s.restoreAs("a", place, "a", all.less(1, 2, 3))
		})
	}
}

func TestForceRecoverInTheMiddleOfAReshard(t *testing.T) {
	s := startLagging(t, false)
	s.leader.Kill()
	s.complete.Kill()
	s.launch(s.lagging, s.spare())
	s.refuses("2 deletes", "force-recover") // By now the dead nodes are listed as dead.
	s.beginReshard("listings", 2)
	if out := s.run("force-recover", "--accept-data-loss"); !strings.Contains(out, "2 deletes") {
		t.Fatal("the deletes that the gateway saw were not kept")
	}
	s.expect("listings", rows{2: 0})
	s.replace(2, 5)
	s.launch(s.WithRole("index")[0])
	s.run("reshard", "listings", "2")
	s.expect("listings", rows{5: 0})
}
