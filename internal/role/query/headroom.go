package query

import (
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// A machine is low on memory when less than one part in lowMemoryShare is available.
	lowMemoryShare = 10
	// memoryCheckEvery spaces out the readings, since the coordinator may ask a hundred times a second.
	memoryCheckEvery = time.Second
)

// headroom tells whether the machine, or the container, is low on memory.
type headroom struct {
	mu      sync.Mutex // guards the rest
	checked time.Time
	low     bool
}

func (h *headroom) isLow(root fs.FS) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.checked) >= memoryCheckEvery {
		h.low, h.checked = memoryIsLow(root), time.Now()
	}
	return h.low
}

// memoryIsLow reads Linux's figures for the machine and for the container's control group (version 2).
// The page cache counts as available. Where there are no figures, memory is never low.
func memoryIsLow(root fs.FS) bool {
	total, available := numberAfter(root, "proc/meminfo", "MemTotal:"), numberAfter(root, "proc/meminfo", "MemAvailable:")
	if available > 0 && available < total/lowMemoryShare {
		return true
	}
	limit := numberAfter(root, "sys/fs/cgroup/memory.max", "")
	return limit > 0 && limit-numberAfter(root, "sys/fs/cgroup/memory.stat", "anon ") < limit/lowMemoryShare
}

// numberAfter returns the number that follows a prefix on some line of a file, or 0 if there is none.
func numberAfter(root fs.FS, file, prefix string) int64 {
	data, _ := fs.ReadFile(root, file)
	for line := range strings.Lines(string(data)) {
		rest, found := strings.CutPrefix(line, prefix)
		if fields := strings.Fields(rest); found && len(fields) > 0 {
			number, _ := strconv.ParseInt(fields[0], 10, 64)
			return number
		}
	}
	return 0
}
