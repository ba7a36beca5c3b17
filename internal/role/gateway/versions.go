package gateway

import (
	"slices"
	"sync"
	"time"
)

// maxSightings bounds a versionHistory. Past it the history grows coarser, in its older half.
const maxSightings = 4096

// versionHistory says when this gateway first saw each version of the catalog, by its monotonic clock.
// That orders a call and a change of the catalog without anybody's wall clock. The zero value is empty.
type versionHistory struct {
	mu        sync.Mutex // guards sightings
	sightings []sighting // oldest first
}

type sighting struct {
	version uint64
	at      time.Time
}

// FirstVersionAfter returns the lowest version of the catalog that may have been published after
// a moment on this process's monotonic clock. It is zero if this gateway had read no catalog by then.
func (g *Gateway) FirstVersionAfter(t time.Time) uint64 { return g.versions.firstAfter(t) }

func (h *versionHistory) note(version uint64, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.sightings); n > 0 && h.sightings[n-1].version >= version {
		return
	}
	if len(h.sightings) == maxSightings {
		// Every second sighting of the older half goes. Those versions then seem more recent, which is safe.
		for i := range maxSightings / 4 {
			h.sightings[i] = h.sightings[2*i+1]
		}
		h.sightings = slices.Delete(h.sightings, maxSightings/4, maxSightings/2)
	}
	h.sightings = append(h.sightings, sighting{version, now})
}

func (h *versionHistory) firstAfter(t time.Time) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range slices.Backward(h.sightings) {
		if !s.at.After(t) {
			return s.version + 1
		}
	}
	return 0
}
