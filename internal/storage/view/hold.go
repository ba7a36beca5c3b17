package view

import (
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A hold is an empty file that stops a collection's files being deleted until it
// expires: see Holds. Whoever writes one and then reads the newest view can read all
// of that view: a collector that missed the hold had chosen no later one to keep.

const holdFormat = "hold-%d-%x"

// HoldFile returns the name of a hold. The holder is a random number.
func HoldFile(id catalog.ID, until time.Time, holder uint64) string {
	return FileFolder(id) + fmt.Sprintf(holdFormat, until.Unix(), holder)
}

// HeldUntil returns when a file named by HoldFile expires.
func HeldUntil(id catalog.ID, file string) (until time.Time, ok bool) {
	var seconds int64
	_, err := fmt.Sscanf(file, FileFolder(id)+holdFormat, &seconds, new(uint64))
	return time.Unix(seconds, 0), err == nil
}

// HoldFileFrom returns the name of a hold that spares only the files of one view and of those after it.
func HoldFileFrom(id catalog.ID, from Number, until time.Time, holder uint64) string {
	return fmt.Sprintf("%s-%d", HoldFile(id, until, holder), from)
}

// HeldFrom returns the oldest view that a hold spares, or 0 if it spares every file.
func HeldFrom(id catalog.ID, file string) (from Number) {
	_, _ = fmt.Sscanf(file, FileFolder(id)+holdFormat+"-%d", new(int64), new(uint64), &from)
	return from
}

// WithTerm adds to a hold's name how long it is to last, so that nobody need compare two machines' clocks.
func WithTerm(hold string, term time.Duration) string {
	return fmt.Sprintf("%s.%ds", hold, int64(term.Seconds()))
}

// Holds tells a collector which holds have expired. One that states its term lasts that long from when the
// collector first saw it. Any other, from an older program, lasts until the time in its name.
// The zero value is ready to use, and is safe for concurrent use.
type Holds struct {
	mu   sync.Mutex // guards ends
	ends map[string]time.Time
}

// Sort returns the holds in a listing of a collection's files.
func (h *Holds) Sort(id catalog.ID, files []string, now time.Time) (live, expired []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ends := map[string]time.Time{}
	for _, file := range files {
		end, isHold := HeldUntil(id, file)
		if !isHold {
			continue
		}
		var seconds int64
		if known, seen := h.ends[file]; seen {
			end = known
		} else if _, err := fmt.Sscanf(path.Ext(file), ".%ds", &seconds); err == nil {
			end = now.Add(time.Duration(seconds) * time.Second)
		}
		ends[file] = end
		if now.Before(end) {
			live = append(live, file)
		} else {
			expired = append(expired, file)
		}
	}
	h.ends = ends
	return live, expired
}
