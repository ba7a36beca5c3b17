// Package takedowns plays seeded histories on a real cluster: listings, edits and takedowns, mixed with every
// procedure that copies rows or moves a name. After each step it reads every name, and holds the cluster to two rules:
//
//   - No row that was taken down under a name shows there again without a new listing.
//   - No step changes a row that it should not, so a refusal changes nothing and a success loses no live row.
//
// It knows the cluster only through the Go client and the commands, and shares no code with it.
//
//	go test ./test/takedowns -seed 7 -seeds 20 -rounds 10
package takedowns

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first history's seed; even ones have stateless gateways")
	seeds     = flag.Uint64("seeds", 4, "how many histories to play")
	rounds    = flag.Int("rounds", 4, "a history's least length, in rounds of about 35 steps")
)

// roundsPerForce is large because a forced recovery takes as long as several rounds.
const roundsPerForce = 4

// round has each step as often as one round takes it.
var round = slices.Concat(
	slices.Repeat([]func(*history){(*history).list}, 5),
	slices.Repeat([]func(*history){(*history).move}, 5),
	slices.Repeat([]func(*history){(*history).importFile}, 4),
	slices.Repeat([]func(*history){(*history).deleteKeys, (*history).deleteSeller, (*history).edit, (*history).restore, (*history).landCopy}, 2),
	[]func(*history){
		(*history).ban, (*history).rebuild, (*history).declareSuccessor, (*history).readCopy, (*history).backUp,
		(*history).release, (*history).export, (*history).writeFeed, (*history).dropServed, (*history).copyOldRows, (*history).bulkImport,
	},
)

// needed is how often each operation must succeed, or a cluster could pass by refusing it.
var needed = map[string]int{
	"listing": 10, "relisting": 3, "edit": 3, "delete by key": 3, "delete by filter": 3, "ban": 2, "copy": 3,
	"switch": 3, "rename": 2, "move to a successor": 1, "move to a plain rebuild": 1, "move to a restored copy": 1,
	"backup": 2, "restore": 2, "release": 1, "export": 2,
	"import of an export": 2, "import with --as-of": 1, "import with no time": 1, "bulk import": 1, "forced recovery": 1,
}

func TestNoTakedownIsUndoneAndNoLiveRowIsLost(t *testing.T) {
	if testing.Short() {
		t.Skip("each history takes most of a minute")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{site: start(t, seed%2 == 0), model: newModel(), dice: rand.New(rand.NewPCG(seed, 0)), succeeded: map[string]int{}}
			h.logf("to play this again, give -seed %d -seeds 1 -rounds %d", seed, *rounds)
			h.play()
		})
	}
}

// history is one seed's run.
type history struct {
	*site
	*model
	dice      *rand.Rand
	succeeded map[string]int

	lastKey, lastVersion, lastName int64
	copies                         []pendingCopy
	backups                        []*backup
	repeated                       []int64 // keys whose takedowns a returning replica may repeat, at a later time
	files                          []file
}

// play goes on past its least length until every operation has succeeded often enough. What a forced
// recovery loses depends on timing, so a seed does not quite fix the steps after one.
func (h *history) play() {
	h.begin()
	for played := 0; played < *rounds || len(h.lacking()) > 0; played++ {
		if played == *rounds+12 {
			h.t.Fatalf("these succeeded too seldom: %q; all successes: %v", h.lacking(), h.succeeded)
		}
		due := played < *rounds && played%roundsPerForce == roundsPerForce/2
		if due || played >= *rounds && h.succeeded["forced recovery"] == 0 {
			h.forceRecovery()
		}
		for _, i := range h.dice.Perm(len(round)) {
			round[i](h)
			h.dropSpare()
		}
	}
	h.logf("successes: %v", h.succeeded)
}

func (h *history) lacking() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(needed)), func(kind string) bool { return h.succeeded[kind] >= needed[kind] })
}

// step begins an operation.
func (h *history) step(format string, args ...any) expectation {
	h.now++
	h.logf("%d: %s", h.now, fmt.Sprintf(format, args...))
	return expectation{}
}

// settle ends an operation. It reads every name, and fails the test unless the model allows what it finds.
func (h *history) settle(want expectation) {
	h.t.Helper()
	shown := map[string]map[int64]value{}
	for _, name := range slices.Sorted(maps.Keys(h.holders)) {
		shown[name] = h.read(h.dice.IntN(gateways), name)
	}
	if err := h.accept(want, shown); err != nil {
		h.t.Fatalf("after step %d:\n%v", h.now, err)
	}
}

func (h *history) oneIn(n int) bool { return h.dice.IntN(n) == 0 }

func pick[T any](h *history, among []T) T { return among[h.dice.IntN(len(among))] }

// pickRecent favours the end of a list.
func pickRecent[T any](h *history, among []T) T {
	return among[max(h.dice.IntN(len(among)), len(among)-1-h.dice.IntN(4))]
}

// some returns up to n of a map's keys.
func some[V any](h *history, of map[int64]V, n int) []int64 {
	keys := slices.Sorted(maps.Keys(of))
	h.dice.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(n, len(keys))]
}
