package sim

import (
	"strconv"
	"testing"
)

// TestZoneSeeds replays the seeds of TestZones that showed bug 91. In most, a brief partition lost a piece of
// a replication stream, and a gateway that was never at fault lost its lease. In the last two, a coordinator had to resign.
// Any change to the timing of messages gives the seeds new meanings, so testdata/takedown-lost-piece.txt tells the story too.
func TestZoneSeeds(t *testing.T) {
	seeds := []uint64{1406832674, 1406832696, 7310132, 289257154, 73000188, 73001610, 73001694, 73000517, 73001629}
	if testing.Short() {
		seeds = seeds[:2] // The race detector makes a seed take seconds.
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			if _, err := run(seed, nil, variant{zoned: true}); err != nil {
				t.Fatal(err)
			}
		})
	}
}
