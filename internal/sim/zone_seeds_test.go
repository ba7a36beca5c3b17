package sim

import (
	"strconv"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/test/regression"
)

// TestZoneSeeds replays two seeds of TestZones that show bug 91.
// A zone is partitioned for under 90 ms. Once it has healed, the leader in that zone revokes the leases of
// the other zones' gateways, which were never at fault. Their bounded queries should carry on without waiting.
// Any change to the timing of messages gives the seeds new meanings, so a pass after such a change says little.
func TestZoneSeeds(t *testing.T) {
	for _, seed := range []uint64{1406832674, 1406832696} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			_, err := run(seed, nil, variant{zoned: true})
			if err != nil && strings.Contains(err.Error(), "bounded") {
				regression.Fatalf(t, 91, "%v", err)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
