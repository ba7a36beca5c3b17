package sealed

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
)

// Long work makes way for searches by sleeping. runtime.Gosched would not do: the
// scheduler polls the network only when nothing is runnable, or every 10 ms, so on
// a node with one core a request would sit unread for that long. A much shorter
// sleep is over before the poll, with the same result.
const (
	slicePerCore = time.Millisecond // more cores make it likelier that another is free
	workPause    = time.Millisecond
	quietAfter   = 2  // seconds without a search, after which work runs flat out
	paceEvery    = 64 // steps between looks at the clock
)

// upkeepPauses returns how many pauses upkeep may take in a row, which leaves it a sixth
// of the node, or a third of a core if that is more. Every node gets a delta at the
// same moment, and with single pauses they took enough from a busy machine to set the p99.
func upkeepPauses(cores int) int { return max(1, min(2*cores, 6-cores)) }

var started = time.Now()

func seconds() int64 { return int64(time.Since(started) / time.Second) }

func (h *Host) noteSearch() {
	h.searches.Add(1)
	if now := seconds(); h.lastSearch.Load() != now {
		h.lastSearch.Store(now)
	}
}

func (h *Host) searched() bool { return seconds()-h.lastSearch.Load() < quietAfter }

// turnEvery is the least time between two slices of upkeep, whoever takes them, which
// leaves searches two thirds of the node. A compaction brings a loan, a load and a closing
// on top of the deltas, and if each paced only itself they would take every core.
const turnEvery = 3 * slicePerCore

// turns spaces out a node's upkeep.
type turns struct {
	mu   sync.Mutex // guards next
	next time.Time
}

// book takes the next free turn, and returns how long it is until then.
func (t *turns) book(now time.Time) time.Duration { return t.bookFor(now, turnEvery) }

// queued returns how long it is until the next free turn, which may be negative.
func (t *turns) queued(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.next.Sub(now)
}

// bookFor is book for a turn of any length.
func (t *turns) bookFor(now time.Time, length time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	wait := max(0, t.next.Sub(now))
	t.next = now.Add(wait + length)
	return wait
}

// awaitTurn comes before a slice of upkeep.
func (h *Host) awaitTurn() {
	if h.searched() {
		time.Sleep(h.turns.book(time.Now()))
	}
}

// pacer cuts one goroutine's long work into slices.
type pacer struct {
	host   *Host
	upkeep bool // so it takes turns
	steps  int
	pauses int // the most in a row
	slice  time.Duration
	until  time.Time // the end of this slice
}

func (h *Host) newPacer() pacer {
	slice := slicePerCore * time.Duration(cpu.Cores())
	return pacer{host: h, pauses: 1, slice: slice, until: time.Now().Add(slice)}
}

// newUpkeepPacer is for the steady work of seals and compactions, which no read waits for.
func (h *Host) newUpkeepPacer() pacer {
	p := h.newPacer()
	p.upkeep, p.pauses = true, upkeepPauses(cpu.Cores())
	return p
}

// step is called for each small piece of work, such as a row.
func (p *pacer) step() {
	if p.steps++; p.steps%paceEvery == 0 {
		p.pause()
	}
}

// pause sleeps if the slice is over, and again while searches keep coming. When they
// fill the node the sleep runs long, and the next slice grows to match: a node that
// starved its deltas would stop the handoff for everybody, whereas a search can go to
// the other copy.
func (p *pacer) pause() {
	now := time.Now()
	if now.Before(p.until) {
		return
	}
	searches := p.host.searches.Load()
	for wanted := p.host.searched(); wanted; {
		before := p.host.searches.Load()
		time.Sleep(workPause)
		wanted = p.host.searches.Load() != before && time.Since(now)+workPause <= time.Duration(p.pauses)*workPause
	}
	slept := time.Since(now)
	if p.upkeep && p.host.searches.Load() != searches {
		p.host.awaitTurn()
	}
	p.until = time.Now().Add(max(p.slice, min(slept/2, 5*p.slice)))
}
