package sealed

import (
	"runtime"
	"time"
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

var started = time.Now()

func seconds() int64 { return int64(time.Since(started) / time.Second) }

// noteSearch writes rarely, so that searches do not fight over the cache line.
func (h *Host) noteSearch() {
	if now := seconds(); h.lastSearch.Load() != now {
		h.lastSearch.Store(now)
	}
}

func (h *Host) searched() bool { return seconds()-h.lastSearch.Load() < quietAfter }

// pacer cuts one goroutine's long work into slices.
type pacer struct {
	host  *Host
	steps int
	slice time.Duration
	until time.Time // the end of this slice
}

func (h *Host) newPacer() pacer {
	slice := slicePerCore * time.Duration(runtime.GOMAXPROCS(0))
	return pacer{host: h, slice: slice, until: time.Now().Add(slice)}
}

// step is called for each small piece of work, such as a row.
func (p *pacer) step() {
	if p.steps++; p.steps%paceEvery == 0 {
		p.pause()
	}
}

// pause sleeps if the slice is over. When searches fill the node the sleep runs long,
// and the next slice grows to match: a node that starved its deltas would stop the
// handoff for everybody, whereas a search can go to the other copy.
func (p *pacer) pause() {
	now := time.Now()
	if now.Before(p.until) {
		return
	}
	if p.host.searched() {
		time.Sleep(workPause)
	}
	slept := time.Since(now)
	p.until = now.Add(slept + max(p.slice, min(slept/2, 5*p.slice)))
}
