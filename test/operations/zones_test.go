package operations

import (
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// The harness has one meta node and one gateway, which no placement can make safe.
func TestZonesAreShownAndADrainKeepsCopiesApart(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Zones: 3, Stream: 5, Query: 4, Index: 2})
	s.fill(s.create("listings"), 3000)
	manifest, err := local.ReadManifest(s.Dir)
	s.check(err)
	for _, n := range manifest.Nodes {
		if want := map[byte]string{'1': "zone-1", '2': "zone-2", '3': "zone-3", '4': "zone-1", '5': "zone-2"}[n.Name[len(n.Name)-1]]; n.Zone != want {
			t.Errorf("%s is in %q", n.Name, n.Zone)
		}
	}
	awaitRisks := func(shards string) {
		t.Helper()
		s.until(patience, func() []string {
			exported := s.metrics()
			return slices.DeleteFunc([]string{
				`zone_risks{kind="shards"} ` + shards, `zone_risks{kind="regions"} 0`, `zone_risks{kind="roles"} 2`, `node_info{zone="zone-3"} 1`,
			}, func(series string) bool { return strings.Contains(exported, series) })
		})
	}
	awaitRisks("0")
	s.refuses("the loss of zone zone-1 would leave no gateway nodes", "status")
	s.refuses("zone-3", "status")

	s.run("drain", "stream-2", "query-2")
	awaitRisks("0")
	s.run("drain", "stream-3") // It is the only one in its zone.
	awaitRisks("2")
	s.refuses(`2 shards of "listings" would lose their majority`, "status")
	s.run("drain", "stream-3", "--undo")
	awaitRisks("0")
}
