package bench

import (
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/workload"
)

const (
	// replaceShare of the inserted rows replace a Zipf-popular listing.
	replaceShare = 0.1
	// Of deleted listings, these shares are the oldest and the Zipf-popular.
	// The rest are drawn evenly, so that every segment loses rows.
	expiredShare, popularShare = 0.25, 0.25
	popularIDs                 = 1 << 20
	// maxDraws bounds the search for an ID that can be written.
	maxDraws = 1000

	// These shares of the queries look for the row last inserted, and the row
	// last deleted. Ordinary queries would seldom come near either.
	freshShare, takedownShare = 0.02, 0.01
	// sessions is how many clients the calls are spread over.
	sessions = 32
)

// kind is a kind of call. The first three are also the consistency levels.
type kind int

const (
	strongQuery kind = iota
	sessionQuery
	boundedQuery
	insertCall
	replaceCall
	deleteCall
	editCall
	kinds
)

func (k kind) String() string {
	return [...]string{"strong", "session", "bounded", "insert", "upsert", "delete", "edit"}[k]
}

func (k kind) isQuery() bool { return k <= boundedQuery }

// aim is what a query looks for.
type aim int

const (
	anyTopic aim = iota
	lastInsert
	lastDelete
)

// A call is one request and the time at which it is due.
type call struct {
	due     time.Duration
	kind    kind
	session int

	query uint64 // its number in the workload
	aim   aim

	write writeNumber
	rows  []uint32 // that it puts or ends, or the IDs that it edits
}

// A schedule draws a run's calls as a Poisson process, and enters its writes
// in the ledger.
type schedule struct {
	random  *rand.Rand
	ledger  *ledger
	stages  []stage // the rates from now on; the first is in force
	now     time.Duration
	queries uint64
	oldest  uint32   // the next ID to expire
	popular []uint32 // by rank; an ID that is not live gives way to another
}

func newSchedule(b *Bench, load Load) *schedule {
	s := &schedule{
		random:  rand.New(rand.NewPCG(b.config.Catalogue.Seed, b.part.global(b.queries))),
		ledger:  b.ledger,
		queries: b.queries,
		popular: make([]uint32, min(popularIDs, b.part.share(b.config.Catalogue.Rows))),
	}
	s.stages = load.stages(b.part.Count)
	b.ledger.begin(poissonBound(s.expected(insertCall, replaceCall, deleteCall)))
	for rank := range s.popular {
		s.popular[rank] = s.anyID()
	}
	return s
}

// poissonBound is many standard deviations above a Poisson count's mean, large or small.
func poissonBound(mean float64) int { return int(1.1*mean) + 1000 }

// advance moves to the time of the next call, and returns it.
func (s *schedule) advance() time.Duration {
	for {
		s.now += time.Duration(s.random.ExpFloat64() / s.stages[0].total() * float64(time.Second))
		if s.now < s.stages[0].to || len(s.stages) == 1 {
			return s.now
		}
		// A Poisson process has no memory, so it can begin again where the rates change.
		s.now, s.stages = s.stages[0].to, s.stages[1:]
	}
}

// expected returns the mean number of calls of some kinds in the stages that are left.
func (s *schedule) expected(kinds ...kind) (calls float64) {
	for _, stage := range s.stages {
		for _, k := range kinds {
			calls += stage.rates[k] * (stage.to - stage.from).Seconds()
		}
	}
	return calls
}

// draw returns the call that is due now.
func (s *schedule) draw() call {
	c := call{due: s.now, session: s.random.IntN(sessions)}
	stage := &s.stages[0]
	for u := s.random.Float64() * stage.total(); u >= stage.rates[c.kind] && c.kind < kinds-1; c.kind++ {
		u -= stage.rates[c.kind]
	}
	if c.kind == editCall {
		s.planEdit(&c)
		return c
	}
	if !c.kind.isQuery() {
		s.planWrite(&c)
		return c
	}
	c.query = s.queries
	s.queries++
	if u := s.random.Float64(); u < freshShare {
		c.aim = lastInsert
	} else if u < freshShare+takedownShare {
		c.aim = lastDelete
	}
	return c
}

func (s *schedule) planWrite(c *call) {
	c.write, c.rows = s.ledger.plan(s.now), make([]uint32, 0, rowsPerCall)
	for draws := 0; len(c.rows) < rowsPerCall && draws < maxDraws; draws++ {
		switch c.kind {
		case insertCall:
			c.rows = append(c.rows, s.ledger.insert(c.write))
		case replaceCall:
			if id := s.popularID(); s.ledger.isWritable(id) {
				c.rows = append(c.rows, s.ledger.replace(c.write, id))
			}
		case deleteCall:
			if id := s.doomedID(); s.ledger.isWritable(id) {
				c.rows = append(c.rows, s.ledger.delete(c.write, id))
			}
		}
	}
}

func (s *schedule) doomedID() uint32 {
	switch u := s.random.Float64(); {
	case u < expiredShare:
		for s.oldest+1 < s.ledger.rowCount.Load() && !s.ledger.isWritable(s.oldest) {
			s.oldest++
		}
		return s.oldest
	case u < expiredShare+popularShare:
		return s.popularID()
	}
	return s.anyID()
}

func (s *schedule) popularID() uint32 {
	id := &s.popular[workload.Zipf(s.random.Float64(), len(s.popular))]
	if !s.ledger.isLive(*id) {
		*id = s.anyID()
	}
	return *id
}

// anyID returns a live ID, unless they have become very scarce.
func (s *schedule) anyID() (id uint32) {
	for range maxDraws {
		if id = s.oldest + s.random.Uint32N(s.ledger.rowCount.Load()-s.oldest); s.ledger.isLive(id) {
			break
		}
	}
	return id
}
