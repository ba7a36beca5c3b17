package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// A few batches fill every queue between a gateway and the query nodes, long before anything is refused. So while other
// callers are reading, a caller's batches share a number of slots, one for each search under way. A fixed number also
// yields by itself: the busier the cluster, the longer each search keeps its slot. journal/api/quotas-and-shares.md has the trials.
const (
	// A search of more than batchOver vectors is a batch. A smaller one never waits for a slot.
	batchOver = 8
	// A caller is interactive once it has made leastReads other reads within activeFor. That spans the
	// exchange between gateways, and leaves out a probe that asks once a second.
	leastReads, activeFor = 5, 3 * time.Second
	// Beside interactive callers of the same total weight, a caller has slotsPerCore for each of the gateway's processors.
	slotsPerCore = 0.25
	// Callers that send only batches divide batchOnlySlots, which is enough to keep the cluster busy.
	batchOnlySlots = 192
	// A caller runs one batch for every slotsPerBatch slots, so that each ends soon and holds its snapshot briefly.
	slotsPerBatch = 8
	// maxWaitingBatches bounds one caller's line.
	maxWaitingBatches = 64
)

// ErrTooManyBatches is how Shares refuses a batch.
var ErrTooManyBatches = failure.Overloaded.Errorf("this caller's batches are being paced to protect other callers' searches, and too many are waiting; retry later")

// IsBatch reports whether a search of so many vectors is a batch.
func IsBatch(vectors int) bool { return vectors > batchOver }

// Shares divides a gateway's searches among callers by weight. A caller that is alone in the cluster has no limit.
type Shares struct {
	cores int

	mu        sync.Mutex // guards the fields below, and those of each share
	callers   map[string]*share
	elsewhere []protocol.ActiveCaller
	heard     time.Time // when elsewhere came
}

// share is one caller's.
type share struct {
	weight    int
	reads     [leastReads]time.Time // when its last reads that were no batches began, newest first
	lastBatch time.Time             // when one ended
	running   int                   // batches
	waiting   []chan struct{}       // oldest first; each is closed when its batch may run
	width     atomic.Int64          // how many searches each running batch may have under way
}

// NewShares returns shares that know of no caller.
func NewShares() *Shares { return &Shares{cores: cpu.Cores(), callers: map[string]*share{}} }

func (s *Shares) shareOf(name string, weight int) *share {
	c := s.callers[name]
	if c == nil {
		c = &share{}
		s.callers[name] = c
	}
	c.weight = weight
	return c
}

// NoteRead records a read that is no batch.
func (s *Shares) NoteRead(name string, weight int, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.shareOf(name, weight)
	was := c.isInteractive(now)
	copy(c.reads[1:], c.reads[:])
	c.reads[0] = now
	if !was && c.isInteractive(now) {
		s.divide(now)
	}
}

// BeginBatch waits for a batch's turn. Even if that fails, the claim must be released.
func (s *Shares) BeginBatch(ctx context.Context, claim *Claim, name string, weight int) error {
	s.mu.Lock()
	c, turn := s.shareOf(name, weight), make(chan struct{})
	if len(c.waiting) >= maxWaitingBatches {
		s.mu.Unlock()
		return ErrTooManyBatches
	}
	claim.shares, claim.share, claim.turn = s, c, turn
	c.waiting = append(c.waiting, turn)
	s.divide(time.Now())
	s.mu.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ErrTooManyBatches
	}
}

func (s *Shares) endBatch(c *share, turn chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(c.waiting, turn); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
	} else {
		c.running--
	}
	c.lastBatch = time.Now()
	s.divide(c.lastBatch)
}

func (c *share) isInteractive(now time.Time) bool { return now.Sub(c.reads[leastReads-1]) < activeFor }

func (c *share) hasBatches() bool { return c.running+len(c.waiting) > 0 }

// active returns the callers that are reading at this gateway. The caller holds mu.
func (s *Shares) active(now time.Time) (callers []protocol.ActiveCaller) {
	for name, c := range s.callers {
		interactive := c.isInteractive(now)
		if interactive || c.hasBatches() || now.Sub(c.lastBatch) < activeFor {
			callers = append(callers, protocol.ActiveCaller{Name: name, Weight: c.weight, Interactive: interactive})
		}
	}
	return callers
}

// divide sets each caller's slots, and starts the batches that they have room for. The caller holds mu.
func (s *Shares) divide(now time.Time) {
	all := map[string]protocol.ActiveCaller{}
	for _, c := range s.active(now) {
		all[c.Name] = c
	}
	if now.Sub(s.heard) < newsLife {
		for _, c := range s.elsewhere {
			addCaller(all, c)
		}
	}
	weights, interactive := 0, 0
	for _, c := range all {
		weights += c.Weight
		if c.Interactive {
			interactive++
		}
	}
	for name, own := range all {
		c := s.callers[name]
		if c == nil || !c.hasBatches() {
			continue
		}
		slots := math.MaxInt32
		switch {
		case interactive > 1 || interactive == 1 && !own.Interactive:
			slots = int(slotsPerCore * float64(s.cores*own.Weight) / float64(weights-own.Weight))
		case len(all) > 1:
			slots = batchOnlySlots * own.Weight / weights
		}
		c.run(max(slots, 1))
	}
}

// run starts the batches that some slots have room for, and divides the slots among all that are running.
func (c *share) run(slots int) {
	starting := min(max(1+(slots-1)/slotsPerBatch-c.running, 0), len(c.waiting))
	c.running += starting
	c.width.Store(int64(max(slots/c.running, 1)))
	for _, turn := range c.waiting[:starting] {
		close(turn)
	}
	c.waiting = slices.Delete(c.waiting, 0, starting)
}

// Active returns the callers that are reading at this gateway, and reports whether any has lately. It forgets the idle ones.
func (s *Shares) Active(now time.Time) (_ []protocol.ActiveCaller, lately bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, c := range s.callers {
		if !c.hasBatches() && now.Sub(c.reads[0]) > forgetAfter && now.Sub(c.lastBatch) > forgetAfter {
			delete(s.callers, name)
		}
	}
	s.divide(now) // Another caller may have fallen silent.
	return s.active(now), len(s.callers) > 0
}

// Hear takes the callers that are reading at the other gateways.
func (s *Shares) Hear(callers []protocol.ActiveCaller, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.elsewhere, s.heard = callers, now
	s.divide(now)
}
