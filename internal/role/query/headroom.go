package query

import (
	"io/fs"
	"slices"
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
	spare   int64
}

// read returns spareMemory as of a moment ago.
func (h *headroom) read(root fs.FS) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.checked) >= memoryCheckEvery {
		h.spare, h.checked = spareMemory(root), time.Now()
	}
	return h.spare
}

// spareMemory returns how many bytes can be taken before memory is low, which is negative if it is low already. It
// reads Linux's figures for the machine and for the container's control group (version 2), and returns 0 where
// there are none. The page cache counts as available.
func spareMemory(root fs.FS) int64 {
	var spares []int64
	if available := numberAfter(root, "proc/meminfo", "MemAvailable:"); available > 0 {
		spares = append(spares, (available-numberAfter(root, "proc/meminfo", "MemTotal:")/lowMemoryShare)<<10)
	}
	if limit := numberAfter(root, "sys/fs/cgroup/memory.max", ""); limit > 0 {
		spares = append(spares, limit-numberAfter(root, "sys/fs/cgroup/memory.stat", "anon ")-limit/lowMemoryShare)
	}
	if len(spares) == 0 {
		return 0
	}
	return slices.Min(spares)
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
