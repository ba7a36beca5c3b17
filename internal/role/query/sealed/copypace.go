package sealed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Most of what it costs to copy a region is spent outside the process: on the link, in the kernel and on the disk. Slices of
// a goroutine's time cannot see that, so a node that is being searched limits the bytes too. The limit follows
// the latency of its searches: it halves while they are slow, and grows while they are not. See journal/cluster/paced-repair.md.
const (
	// A search is slow once it has spent an eighth of the 80 ms that 99% of calls may take on this node. Most ask several nodes, in several rounds.
	slowSearch = 10 * time.Millisecond
	// The rate changes once a copyPeriod. It halves if over one in slowOneIn of the period's searches were slow,
	// and otherwise grows by copyGrowth, which doubles it in eight periods.
	copyPeriod, slowOneIn, copyGrowth = 500 * time.Millisecond, 100, 1.09
	// copyMemory is the pause in copying after which the rate starts again from the least.
	copyMemory = 10 * time.Second

	// These are bytes a second for each core, of at least ratedCores. A node that is slow for other reasons must still
	// regain its second copies, which takes about a thirtieth of its time at the least rate. The most is a third of the slowest
	// links that we have met, since a queue on the link does not show in the time that a search spends on the node.
	leastCopyRate, mostCopyRate = 4 << 20, 12 << 20
	ratedCores                  = 2
	// Upkeep goes at upkeepFactor times that rate, since the full load's compaction needs 2 MB/s a core. It must keep up with
	// any writes, so once it has maxUpkeepQueue of reads waiting it goes at the most. At 100 MB/s a node of one core had none left.
	upkeepFactor, maxUpkeepQueue = 2, time.Second
)

// A Pace says which limit applies to the bytes of a load, while the node is being searched. The zero value means none.
type Pace int

const (
	// UpkeepPace is for a compaction's outputs, and for checks of stored files.
	UpkeepPace Pace = iota + 1
	// CopyPace is for a region that other nodes serve meanwhile.
	CopyPace
	// urgentPace is for a region whose only owner is overloaded. Searches are slow until it has a second, so it goes as fast as upkeep may.
	urgentPace
)

type paceKey struct{}

// AtPace returns a context for loads that no search is waiting for.
func AtPace(ctx context.Context, pace Pace) context.Context {
	return context.WithValue(ctx, paceKey{}, pace)
}

func paceOf(ctx context.Context) Pace {
	pace, _ := ctx.Value(paceKey{}).(Pace)
	return pace
}

// copyRate finds the bytes a second, for each core, that searches can bear.
type copyRate struct {
	searches, slow atomic.Int64 // in this period

	mu         sync.Mutex // guards the rest
	rate       float64
	period     time.Time // when this one began
	overloaded bool      // most of the last period's searches were slow
}

func (c *copyRate) noteSearch(took time.Duration) {
	c.searches.Add(1)
	if took > slowSearch {
		c.slow.Add(1)
	}
}

// update ends the period if it is over, and returns the rate.
func (c *copyRate) update(now time.Time) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed := now.Sub(c.period)
	if elapsed < copyPeriod {
		return c.rate
	}
	searches, slow := c.searches.Swap(0), c.slow.Swap(0)
	switch {
	case elapsed > copyMemory:
		c.rate = leastCopyRate
	case slow*slowOneIn > searches:
		c.rate = max(c.rate/2, leastCopyRate)
	default:
		c.rate = min(c.rate*copyGrowth, mostCopyRate)
	}
	c.period, c.overloaded = now, elapsed <= copyMemory && 2*slow > searches
	return c.rate
}

// flows are a node's paced transfers. Each has turns of its own, since a
// loan that waited behind large reads of the store would outlast its view.
type flows struct {
	copyRate                       copyRate
	lent, borrowed, copied, upkeep turns
}

// NoteSearch is told how long each quick read took, from its arrival to its reply.
func (h *Host) NoteSearch(took time.Duration) { h.flows.copyRate.noteSearch(took) }

// Searches returns how many the node has ever begun.
func (h *Host) Searches() uint64 { return h.searches.Load() }

// Overloaded reports whether most searches are slow, as far as is known while regions are being copied.
func (h *Host) Overloaded() bool {
	c := &h.flows.copyRate
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.overloaded && h.searched()
}

// AwaitLoan comes before each page that is lent to a region's next owner.
func (h *Host) AwaitLoan(ctx context.Context, urgent bool) error {
	if urgent {
		return h.awaitBytes(ctx, urgentPace, &h.flows.lent, pageBytes)
	}
	return h.awaitBytes(ctx, CopyPace, &h.flows.lent, pageBytes)
}

// awaitBytes waits until a flow's earlier bytes have had their time, and books that of some more.
func (h *Host) awaitBytes(ctx context.Context, pace Pace, flow *turns, bytes int) error {
	if pace == 0 || !h.searched() {
		return nil
	}
	now := time.Now()
	rate := h.flows.copyRate.update(now)
	switch {
	case pace == urgentPace || pace == UpkeepPace && flow.queued(now) >= maxUpkeepQueue:
		rate = upkeepFactor * mostCopyRate
	case pace == UpkeepPace:
		rate *= upkeepFactor
	}
	seconds := float64(bytes) / (rate * float64(max(cpu.Cores(), ratedCores)))
	return wait.Sleep(ctx, flow.bookFor(now, time.Duration(seconds*float64(time.Second))))
}

// Store returns the object store, whose reads keep to their context's Pace.
func (h *Host) Store() blob.Store { return h.store }

// pacedStore spaces out the requests themselves. A reader fetches several ranges ahead,
// so pacing what it does with them would still let those fill the link.
type pacedStore struct {
	blob.Store
	host *Host
}

// ReadAt implements blob.Store.
func (s pacedStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	pace, flow := paceOf(ctx), &s.host.flows.upkeep
	if pace == CopyPace {
		flow = &s.host.flows.copied
	}
	if err := s.host.awaitBytes(ctx, pace, flow, len(p)); err != nil {
		return err
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}
