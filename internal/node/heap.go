package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// The Go runtime collects only when the heap grows, or every two minutes, and
// returns free pages slowly. So a node that has finished a burst of work, such as
// a bulk load, would keep gigabytes of garbage. journal/search/memory.md has the figures.
const (
	heapCheckEvery = time.Second
	// A heap that has gone uncollected for firstLull is collected. The wait doubles
	// each time that frees little, so an idle node soon does no more than the runtime would.
	firstLull = 3 * time.Second
	// A node that allocates busyBytes between two checks is still at work. It would only
	// take back whatever pages it returned, at the cost of a page fault for each.
	busyBytes = 8 << 20
	// spareHeap is not worth a collection.
	spareHeap = 32 << 20
	// A heap may double between collections until that means more than usualRoom, and
	// beyond that grow by leastHeadroom percent. Large heaps are mostly vectors, which
	// cost nothing to mark. A query node makes little garbage, and memory is its measure.
	usualRoom, queryRoom = 64 << 20, 16 << 20
	leastHeadroom        = 33
	// Any node may also have one byte of garbage for each codesPerGarbage of codes, which lie outside the heap. With
	// 4 GB of codes and only queryRoom, a node collected about once a second, and on a busy host that stopped it for up to 50 ms.
	codesPerGarbage = 20
	// A gateway makes small objects, and faster with more cores. With 256 MiB of room,
	// one of eight cores spent 15% on collecting.
	gatewayRoomPerCore = 128 << 20
	// A gateway's live heap is often so small that it would double twice a second. Ballast is an
	// allocation that is never touched, and so takes no memory, but counts as live. A higher
	// percentage would do the same until some large requests arrived, and then multiply them too.
	gatewayBallast = 128 << 20
	// gatherEvery is how many checks pass before a busy heap's huge pages, which Go
	// breaks up as it gives memory back, are mended.
	gatherEvery = 5
	// Making a huge page briefly blocks the threads that use it, and is slow if the page cache
	// has filled the memory. So each step is followed by a rest gatherRest times as long.
	gatherRest, longestGatherRest = 20, 10 * time.Second
)

// heapReading is the state of the Go heap at one moment.
type heapReading struct {
	cycles   uint64 // collections so far
	resident uint64 // bytes, in use or free
	live     uint64 // as of the last collection
	goal     uint64 // the size at which the next collection is due
	total    uint64 // bytes allocated so far
}

// readHeap leaves some ballast out of what is resident.
func readHeap(ballast int) heapReading {
	s := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(s)
	value := func(i int) uint64 { return s[i].Value.Uint64() }
	return heapReading{cycles: value(0), live: value(1), goal: value(2), resident: value(3) + value(4) - uint64(ballast), total: value(5)}
}

// headroom returns the percentage by which the heap should grow before a collection.
func (h heapReading) headroom(room uint64) int {
	return int(min(100, max(leastHeadroom, 100*room/(h.live+1))))
}

// headroomBeside is headroom for a node that has so many bytes of codes.
func (h heapReading) headroomBeside(codes, room uint64) int {
	return max(h.headroom(room), int(100*(codes/codesPerGarbage)/max(h.live, usualRoom)))
}

// heapKeeper decides when memory should go back to the system.
type heapKeeper struct {
	cycles      uint64
	total       uint64
	quiet, lull time.Duration // time without a collection, and how much to allow
	oversized   time.Duration // time with far more pages than the heap may grow into
}

// due takes a reading every heapCheckEvery, and reports whether to collect now.
func (k *heapKeeper) due(h heapReading) bool {
	k.quiet, k.oversized = k.quiet+heapCheckEvery, k.oversized+heapCheckEvery
	if h.cycles != k.cycles {
		k.cycles, k.quiet, k.lull = h.cycles, 0, firstLull
	}
	if h.total >= k.total+busyBytes {
		k.quiet, k.lull = 0, firstLull
	}
	k.total = h.total
	if h.resident < h.goal+h.goal/2+spareHeap {
		k.oversized = 0
	}
	return k.oversized >= firstLull || k.quiet >= k.lull && h.resident > spareHeap
}

// collected takes readings from either side of a collection that due asked for.
func (k *heapKeeper) collected(before, after heapReading) {
	k.cycles, k.quiet, k.oversized = after.cycles, 0, 0
	if k.lull *= 2; after.resident < before.resident/2 {
		k.lull = firstLull
	}
}

// heapUse returns how much garbage the node may have, and whether searches read its heap.
// A stream node's read replica does the part of a gateway's work that needs both.
func (c *Config) heapUse(hasReplica bool) (room uint64, searched bool) {
	switch {
	case c.has(meta.GatewayRole) || hasReplica:
		return uint64(gatewayRoomPerCore * max(2, cpu.Cores())), true
	case c.only(meta.QueryRole) || c.only(meta.TextRole):
		return queryRoom, true
	case c.dedicatedToLogs():
		// Each collection slows the logs, and every strong query waits for the slowest of those.
		return uint64(gatewayRoomPerCore * max(2, cpu.Cores())), false
	}
	return usualRoom, c.has(meta.QueryRole) || c.has(meta.TextRole)
}

// keepHeap limits the garbage of a large heap, gives back the memory that bursts
// of work leave behind, and keeps what searches use in huge pages, until ctx ends.
func (c *Config) keepHeap(ctx context.Context, hasReplica func() bool) {
	var ballast []byte
	if c.has(meta.GatewayRole) {
		ballast = make([]byte, gatewayBallast)
		dropPages(ballast) // The runtime has zeroed it if it reused any old page.
		defer runtime.KeepAlive(ballast)
	}
	gather := wait.NewSignal()
	var gatherer sync.WaitGroup
	defer gatherer.Wait()
	gatherer.Go(func() { keepHugePages(ctx, gather) })
	ticker := time.NewTicker(heapCheckEvery)
	defer ticker.Stop()
	k, headroom := heapKeeper{lull: firstLull}, 100
	for checks := 1; ; checks++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		h := readHeap(len(ballast))
		room, searched := c.heapUse(hasReplica())
		wanted := h.headroomBeside(rabitq.MappedBytes(), room)
		if wanted != headroom && os.Getenv("GOGC") == "" {
			headroom = wanted
			debug.SetGCPercent(headroom)
		}
		if k.due(h) {
			debug.FreeOSMemory()
			k.collected(h, readHeap(len(ballast)))
		} else if searched && checks%gatherEvery == 0 && k.lull == firstLull {
			gather.Raise()
		}
	}
}

// keepHugePages puts the heap in huge pages, a little at a time, whenever due is raised and until ctx ends.
func keepHugePages(ctx context.Context, due wait.Signal) {
	for {
		select {
		case <-due:
		case <-ctx.Done():
			return
		}
		for took := range gatherHeap {
			if wait.Sleep(ctx, min(gatherRest*took, longestGatherRest)) != nil {
				return
			}
		}
	}
}
