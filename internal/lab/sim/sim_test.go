package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed to simulate")
	seedCount = flag.Uint64("seeds", 200, "how many seeds to simulate; a single one is narrated")
)

// TestSeeds is the simulator. To replay a failure:
//
//	go test ./internal/lab/sim -run Seeds -seed 1234 -seeds 1
func TestSeeds(t *testing.T) {
	var trace io.Writer
	if *seedCount == 1 {
		trace = os.Stdout
	}
	if testing.Short() {
		*seedCount = min(*seedCount, 8) // The race detector makes a seed take seconds.
	}
	var (
		runs    errgroup.Group
		mu      sync.Mutex // guards counts and slowest
		counts  = map[string]int{}
		slowest = map[string]time.Duration{}
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range *seedCount {
		runs.Go(func() error {
			result, err := Run(*firstSeed+i, trace)
			if err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, n := range result.Counts {
				counts[name] += n
			}
			for kind, took := range result.Slowest {
				slowest[kind] = max(slowest[kind], took)
			}
			return nil
		})
	}
	_ = runs.Wait()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[name], name)
	}
	t.Log("slowest calls with one fault:", slowest)
}

// TestConditionalWrites runs a quarter as many seeds, with a client that makes conditional writes.
func TestConditionalWrites(t *testing.T) {
	testVariant(t, variant{conditional: true}, keysUnchanged, keysMatching, keysChanged, keysUnchecked, fanOutsAnswered, fanOutsHedged, fanOutsReasked)
}

// TestStagedInserts makes chunks so small that every insert of two rows or more is staged.
func TestStagedInserts(t *testing.T) {
	testVariant(t, variant{conditional: true, chunkBytes: 18}, electionsWhileStaging, trimsWhileStaging)
}

// TestTheLeastWindow has a leader's window hold about two inserts, so that deletes keep overtaking those that wait.
func TestTheLeastWindow(t *testing.T) {
	testVariant(t, variant{conditional: true, windowBytes: 100})
}

// TestBans has a client ban keys while the others write them, with most inserts staged.
func TestBans(t *testing.T) {
	testVariant(t, variant{bans: true, chunkBytes: 18}, bannedWritesRefused, writesAfterALift, bansLoaded, ledWhileLoading)
}

// TestOffers seals from node to node, with uploads that may be slow, fail, or be lost with their node.
func TestOffers(t *testing.T) {
	testVariant(t, variant{offers: true, bans: true}, sealsReadEarly, deltasReadEarly, offersNotStored)
}

// TestChangeFeed compares each view's change feed with the logs, while its oldest changes keep expiring.
func TestChangeFeed(t *testing.T) {
	testVariant(t, variant{feed: true, offers: true, bans: true}, feedChangesRead, feedRunsExpired)
}

// TestEdits has a client edit rows while the others write, delete and ban them. The larger edits are staged.
func TestEdits(t *testing.T) {
	testVariant(t, variant{edits: true, bans: true, chunkBytes: 18}, editsMerged, editsAfterDelete, editsOutdated, editsInserted, editsStale)
}

// TestVersionedDeletes has a client delete keys at versions, and the edits list them again.
func TestVersionedDeletes(t *testing.T) {
	testVariant(t, variant{versions: true, edits: true, bans: true}, editsRelisted, editsOutranked)
}

// TestZones loses whole zones in half of its runs, within promise 9's limits. The rest have the
// usual storms, after which the replicas and regions must spread over the zones again.
func TestZones(t *testing.T) {
	testVariant(t, variant{zoned: true}, zonesLost, replicasDoubledUp)
}

// TestSuspendedMachines stops the monotonic clocks of gateways, leaders and coordinators along with their processes.
func TestSuspendedMachines(t *testing.T) {
	testVariant(t, variant{suspends: true}, gatewaysSuspended)
}

// TestStatelessGateways forwards writes of every kind to replicas chosen at random, and often to several.
func TestStatelessGateways(t *testing.T) {
	testVariant(t, variant{stateless: true, edits: true, bans: true, chunkBytes: 18}, editsMerged, bannedWritesRefused)
	testVariant(t, variant{stateless: true, conditional: true}, copiesInDoubt, copiesResent, ticketsUsed, ticketsRefused, finishesHedged)
}

// TestDefinitions changes the definition under writes and faults, in both layouts of gateways.
func TestDefinitions(t *testing.T) {
	testVariant(t, variant{definitions: true}, writesDecodedAgain, writesFinished)
	testVariant(t, variant{definitions: true, stateless: true}, writesDecodedAgain, writesFinished)
}

// testVariant runs a quarter of the seeds, and requires each of some events to happen in one of them.
func testVariant(t *testing.T, v variant, events ...string) {
	seeds := (*seedCount + 3) / 4
	if v.edits { // Each of these runs has dozens of the races that matter.
		seeds = (seeds + 3) / 4
	}
	if testing.Short() {
		seeds = 4
	}
	enough := seeds >= 50
	if v.stateless { // Its runs take longer, and each has its events many times over.
		seeds = (seeds + 7) / 8
	}
	var trace io.Writer
	if *seedCount == 1 {
		trace = os.Stdout
	}
	var (
		runs   errgroup.Group
		mu     sync.Mutex // guards counts
		counts = map[string]int{}
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	// One event is so rare that any change of timing can lose it from those seeds. The next ones then run too, until it is seen.
	const furtherSeeds = 500
	unseen := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.Contains(events, electionsWhileStaging) && counts[electionsWhileStaging] == 0
	}
	for i := uint64(0); i < seeds || enough && i < seeds+furtherSeeds && unseen(); i++ {
		runs.Go(func() error {
			result, err := run(*firstSeed+i, trace, v)
			if err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, n := range result.Counts {
				counts[name] += n
			}
			return nil
		})
	}
	_ = runs.Wait()
	for _, name := range events {
		t.Logf("%10d %s", counts[name], name)
		if counts[name] == 0 && enough {
			t.Errorf("no run had any %s", name)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, _ := Run(seed, nil)
			again, _ := Run(seed, io.Discard)
			if first.Digest == 0 || first.Digest != again.Digest {
				t.Errorf("two runs had digests %x and %x", first.Digest, again.Digest)
			}
		})
	}
}
