package operations

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// expectBanned checks that a batch with each key is refused whole, by an error that names the key.
func (s *site) expectBanned(c *client.Collection[int64], keys ...int64) {
	s.t.Helper()
	for _, key := range keys {
		batch := []client.Row[int64]{row(key, 9)}
		for honest := range int64(20) {
			batch = append(batch, row(1e6+honest, 9))
		}
		_, err := c.Insert(s.t.Context(), batch...)
		if !errors.Is(err, client.ErrRefused) || !strings.HasSuffix(err.Error(), fmt.Sprint("until its ban is lifted: ", key)) {
			s.t.Fatalf("a write of the banned key %d gave %v", key, err)
		}
	}
}

func TestABanOutlivesLogsDisksAndDrops(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Stream: 3, Query: 1, Index: 1})
	c := s.create("listings")
	want := s.fill(c, 50)
	s.refuses("reason", "ban", "listings", "1")
	s.refuses("integers", "ban", "listings", "1", "x", "--reason", "counterfeit")
	s.run("ban", "listings", "1", "2", "3", "777", "--reason", "counterfeit")
	second := strings.Trim(strings.Fields(s.run("ban", "listings", "3", "--reason", "stolen"))[5], ".")
	for _, key := range []int64{1, 2, 3} {
		delete(want, key)
	}
	s.expectBanned(c, 1, 2, 3, 777)
	s.expect("listings", want)

	if out := s.run("unban", "listings", "3", "--ban", second, "--reason", "returned"); !strings.Contains(out, "still banned") {
		t.Error("lifting one of two bans should leave the other")
	}
	s.run("unban", "listings", "2", "--reason", "appeal")
	_, err := c.Insert(t.Context(), row(2, 1))
	s.check(err)
	want[2] = 1
	s.check(c.Flush(t.Context()))

	for _, n := range s.WithRole(meta.StreamRole) {
		n.Kill()
		s.check(os.RemoveAll(n.Dir))
		s.check(s.Launch(n))
		s.check(s.AwaitReady(t.Context(), s.Nodes...))
		s.expectBanned(c, 1, 3, 777)
	}
	s.expect("listings", want)

	s.run("ban", "listings", "4", "--reason", "just before the drop")
	s.check(s.client.Drop(t.Context(), "listings"))
	if out := s.run("bans", "list", "listings", "2"); !strings.Contains(out, `"counterfeit"; lifted`) || !strings.Contains(out, "by token") {
		t.Error("the look-up should show who made and lifted the ban, and why")
	}
	c, err = client.Create[int64](t.Context(), s.client, client.Spec{Name: "listings", Dim: 4, Shards: 5})
	s.check(err)
	s.expectBanned(c, 1, 3, 4, 777)
	_, err = c.Insert(t.Context(), row(2, 2))
	s.check(err)
	s.expect("listings", rows{2: 2})
	if out := s.run("bans", "list", "listings", "--json"); strings.Count(out, `"banId"`) != 6 {
		t.Error("there should be six bans")
	}
}

func TestClustersExchangeBans(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	var sites [2]*site
	var texts [2]*client.Collection[string]
	text := func(key string) client.Row[string] {
		return client.Row[string]{Key: key, Vector: []float32{1, 2, 3, 4}}
	}
	o := local.Options{Stream: 3, Query: 1, Index: 1}
	for i := range sites {
		s := start(t, o)
		s.fill(s.create("numbers"), 3)
		c, err := client.Create[string](t.Context(), s.client, client.Spec{Name: "texts", Dim: 4, Shards: 1 + 2*i})
		s.check(err)
		_, err = c.Insert(t.Context(), text("fake"), text("honest"))
		s.check(err)
		sites[i], texts[i], o.Binary = s, c, s.Nodes[0].Argv[0]
	}
	here, there := sites[0], sites[1]
	here.create("later")
	here.run("ban", "later", "5", "--reason", "counterfeit")
	here.run("ban", "numbers", "1", "--reason", "counterfeit")
	here.run("ban", "texts", "fake", "--reason", "counterfeit")
	there.run("ban", "numbers", "2", "--reason", "stolen")
	for _, s := range []*site{here, there, here} {
		s.run("bans", "sync", place)
	}
	for i, s := range sites {
		s.expect("numbers", rows{0: 0})
		result, err := texts[i].Query(t.Context(), 0, client.Options{Level: client.Strong})
		if err != nil || len(result.Hits) != 1 || result.Hits[0].Key != "honest" {
			t.Fatalf("cluster %d has the rows %v, and the error %v", i, result, err)
		}
		if _, err := texts[i].Insert(t.Context(), text("fake")); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("cluster %d answers a write of a banned key with %v", i, err)
		}
	}
	there.expectBanned(there.create("later"), 5)

	// A lift names its bans, so it does not lift one that it never saw.
	here.run("unban", "numbers", "1", "2", "--reason", "appeal")
	there.run("ban", "numbers", "2", "--reason", "a second order")
	for _, s := range []*site{here, there, here} {
		s.run("bans", "sync", place)
	}
	for _, s := range sites {
		c, err := client.Open[int64](t.Context(), s.client, "numbers")
		s.check(err)
		s.expectBanned(c, 2)
		_, err = c.Insert(t.Context(), row(1, 1))
		s.check(err)
		if out := s.run("bans", "sync", place); strings.Count(out, "sent 0 bans and lifts, and received 0") != 3 {
			t.Error("a second exchange should have nothing to do")
		}
		s.expect("numbers", rows{0: 0, 1: 1})
	}

	here.fill(here.create("staging"), 3)
	here.run("bans", "copy", "numbers", "staging")
	here.expect("staging", rows{0: 0, 1: 0})
}
