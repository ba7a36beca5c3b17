package sealed

import "time"

// Long work makes way for searches by sleeping. runtime.Gosched would not do: the
// scheduler polls the network only when nothing is runnable, or every 10 ms, so on
// a node with one core a request would sit unread for that long.
const (
	workSlice  = 2 * time.Millisecond
	workPause  = 20 * time.Microsecond // an idle scheduler rounds this up to 1 ms
	quietAfter = 2                     // seconds without a search, after which work runs flat out
	paceEvery  = 64                    // steps between looks at the clock
)

var started = time.Now()

func seconds() int64 { return int64(time.Since(started) / time.Second) }

// noteSearch writes rarely, so that searches do not fight over the cache line.
func (h *Host) noteSearch() {
	if now := seconds(); h.lastSearch.Load() != now {
		h.lastSearch.Store(now)
	}
}

// pacer cuts one goroutine's long work into slices.
type pacer struct {
	host  *Host
	steps int
	since time.Time
}

func (h *Host) newPacer() pacer { return pacer{host: h, since: time.Now()} }

// step is called for each small piece of work, such as a row.
func (p *pacer) step() {
	if p.steps++; p.steps%paceEvery == 0 {
		p.pause()
	}
}

func (p *pacer) pause() {
	if time.Since(p.since) < workSlice {
		return
	}
	if seconds()-p.host.lastSearch.Load() < quietAfter {
		time.Sleep(workPause)
	}
	p.since = time.Now()
}
