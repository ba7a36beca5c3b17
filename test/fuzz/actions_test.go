package fuzz

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// action is one kind of step. Its weights say how often a worker and a background
// caller choose it. An action with a background weight must not read the model.
type action struct {
	name               string
	weight, background int
	do                 func(*caller) error
}

var allActions = []action{
	{"insert", 50, 10, (*caller).insert},
	{"upsert", 30, 10, (*caller).upsert},
	{"bulk insert", 14, 0, (*caller).bulkInsert},
	{"delete", 25, 8, (*caller).deleteKeys},
	{"bulk delete", 4, 0, (*caller).bulkDelete},
	{"delete by filter", 8, 0, (*caller).deleteByFilter},
	{"repeat writes", 4, 0, (*caller).repeatWrites},
	{"ban", 6, 0, (*caller).banAndLift},
	{"compare and set", 4, 0, (*caller).compareAndSet},
	{"edit", 12, 0, (*caller).edit},
	{"empty", 2, 0, (*caller).empty},
	{"grow and shrink", 3, 0, (*caller).growAndShrink},

	{"get", 25, 5, (*caller).get},
	{"query", 35, 5, (*caller).query},
	{"count", 25, 5, (*caller).count},
	{"iterate", 6, 0, (*caller).iterate},
	{"search", 70, 40, (*caller).search},
	{"range search", 20, 0, (*caller).rangeSearch},
	{"grouped search", 12, 0, (*caller).groupedSearch},
	{"search by ID", 6, 0, (*caller).searchByID},
	{"iterate a search", 6, 0, (*caller).iterateSearch},
	{"text or hybrid search", 40, 15, (*caller).furtherSearch},
	{"ordered query", 12, 0, (*caller).orderedQuery},
	{"facets", 10, 0, (*caller).facets},

	{"flush", 10, 0, (*caller).flush},
	{"compact", 5, 0, (*caller).compact},
	{"vector index", 10, 0, (*caller).changeVectorIndex},
	{"scalar index", 8, 0, (*caller).changeScalarIndex},
	{"release", 3, 0, (*caller).releaseAndLoad},
	{"add field", 2, 0, (*caller).addField},
	{"time to live", 2, 0, (*caller).setTTL},
	{"partition", 4, 0, (*caller).usePartition},
	{"create again", 2, 0, (*caller).create},
	{"describe", 6, 0, (*caller).describe},
	{"describe indexes", 4, 0, (*caller).describeIndexes},
	{"statistics", 4, 1, (*caller).statistics},
	{"segments", 4, 0, (*caller).segments},
	{"server information", 1, 0, (*caller).serverInformation},

	{"backup and restore", 1, 0, (*caller).backupAndRestore},
	{"export and import", 1, 0, (*caller).exportAndImport},
}

// caller is one client, which makes one call at a time.
type caller struct {
	*rand.Rand
	round *round
	name  string
	log   *callLog
	model *model // of the collection in use
	token uint64 // the highest timestamp that this client has seen

	background bool
	partition  string // to which its upserts go

	// Only a worker has these.
	weights        []int // for each action
	stopBackground func()
	lateDeletes    []lateDelete
}

// work takes one collection after another through its life.
func (r *round) work(name string, random *rand.Rand) {
	log := &callLog{path: filepath.Join(r.cluster.Dir, "logs", "calls-"+name+".log")}
	for !r.over() {
		// Each life has its own generator, so that a choice that depended on timing
		// does not change the collections after it.
		c := &caller{Rand: fork(random), round: r, name: name, log: log, stopBackground: func() {}}
		err := c.live()
		if err != nil {
			r.fail(fmt.Errorf("%w\n\nthe collection: %v\n\nthe calls that led there, from %s:\n%s", err, c.model.spec, log.path, log.leadingTo(err)))
		}
		c.stopBackground()
	}
	if err := os.WriteFile(log.path, []byte(strings.Join(log.lines, "\n")+"\n"), 0o644); err != nil {
		r.fail(err)
	}
}

// live creates a collection, uses it, and drops it. Few names are used, so most
// collections take the name of one that has just been dropped.
func (c *caller) live() error {
	c.model = newModel(c.name+pick(c.Rand, "_a", "_a", "_b"), randomSpec(c.Rand))
	// Leaving out some actions lets states build up that they would otherwise undo.
	for _, a := range c.round.actions {
		c.weights = append(c.weights, a.weight*pick(c.Rand, 0, 1, 1, 1, 1, 3))
	}
	if err := c.whileProbing(c.model.name, c.create); err != nil {
		return err
	}
	c.round.count("collections", 1)
	c.startBackground()
	// A check takes time in proportion to the rows, so large collections get fewer steps.
	if err := c.steps(min(pick(c.Rand, 10, 100, 300, 300, 800), 1_500_000/c.model.spec.keyspace)); err != nil {
		return err
	}
	return c.drop()
}

// steps runs n random actions, and checks the answers after each.
func (c *caller) steps(n int) error {
	for ; n > 0 && !c.round.over(); n-- {
		a := c.round.actions[weighted(c.Rand, c.weights)]
		if err := a.do(c); err != nil {
			return fmt.Errorf("%s: %w", a.name, err)
		}
		if err := c.model.verify(); err != nil {
			return err
		}
		c.round.count(a.name, 1)
	}
	return nil
}

// startBackground starts a second client on the worker's collection. The worker
// checks its answers.
func (c *caller) startBackground() {
	var weights []int
	for _, a := range c.round.actions {
		weights = append(weights, a.background)
	}
	// With long pauses, the worker's reads have one right answer and empty
	// collections stay empty. With short ones, every change is raced.
	pause := pick(c.Rand, 5*time.Millisecond, 20*time.Millisecond, 50*time.Millisecond, 2*time.Second)
	c.stopBackground = c.repeat(pause, func(other *caller) error { return c.round.actions[weighted(other.Rand, weights)].do(other) })
}

// whileProbing runs do, which creates a collection, while another client keeps trying
// to read it. Those reads may be refused, but must not hang or crash a node.
func (c *caller) whileProbing(name string, do func() error) error {
	defer c.repeat(10*time.Millisecond, func(other *caller) error { return other.probe(name) })()
	return do()
}

// repeat has another client call do until stop is called.
func (c *caller) repeat(pause time.Duration, do func(other *caller) error) (stop func()) {
	other := &caller{Rand: fork(c.Rand), round: c.round, name: c.name + "-background", log: c.log, model: c.model, background: true}
	ctx, cancel := context.WithCancel(c.round.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for wait.Sleep(ctx, time.Duration(other.Int64N(int64(2*pause)))) == nil {
			if err := do(other); err != nil {
				other.model.expect(func() error { return err })
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// callLog lists the calls of a worker and its background callers, as they end.
type callLog struct {
	path  string
	mu    sync.Mutex // guards lines
	lines []string
}

func (l *callLog) add(line string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines = append(l.lines, line)
}

// leadingTo returns the calls up to the last one that err quotes. Answers are checked
// some time after they arrive, so the log may go on beyond it.
func (l *callLog) leadingTo(err error) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	end, message := len(l.lines), err.Error()
	for i, line := range slices.Backward(l.lines) {
		if strings.Contains(message, line) {
			end = i + 1
			break
		}
	}
	return strings.Join(l.lines[max(0, end-40):end], "\n")
}

func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), r.Uint64())) }

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func oneIn(r *rand.Rand, n int) bool { return r.IntN(n) == 0 }

// weighted returns an index, with a probability in proportion to its weight.
func weighted(r *rand.Rand, weights []int) int {
	total := 0
	for _, w := range weights {
		total += w
	}
	i := 0
	for n := r.IntN(total); n >= weights[i]; i++ {
		n -= weights[i]
	}
	return i
}
