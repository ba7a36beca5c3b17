package reader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// machine takes one search through its stages. It is a task.Machine, and every read goes this way.
//
//	planSearch -> admit -> ask -> route -> sendRound -> gather -> awaitSnapshot -> awaitReplica -> judge
//	                        ^                  ^-----------' too few cells                          |
//	                        '---------------------------------------------- the mask hid too much --'
//
// A few spare rows nearly always make up for those that the mask hides. A mass takedown of one
// neighbourhood needs a longer list, and in the end the whole mask goes with the question.
type machine struct {
	progress

	// These keep their memory from one search to the next.
	question question
	buffer   probeBuffer
}

// progress is the state of one search.
type progress struct {
	*search
	ctx       context.Context
	stage     stage   // nil once result or err is set
	target    float64 // the recall to plan for, or zero if the search came with its plan
	madeExact bool    // the request was approximate
	lapped    int64   // when timing was last added to

	remoteSlot admission.Slot // in Reader.remoteQueue

	asks      int // so far
	collector read.Collector
	hidden    readreplica.Exclusion
	prober    prober
	guessed   float32 // the ceiling that guessCeiling chose for the round that is out, or zero
	routed    bool    // the prober has its first round
	sealed    sealedAnswer
	finishing readreplica.Finishing
	reads     [1]readreplica.Read
	outcomes  [1]readreplica.Outcome

	result read.Result
	err    error
}

// stage is one state of a machine. It returns task.Done once it has set the next, and is otherwise called again.
type stage func(*machine, *task.Task) task.Status

var machines = sync.Pool{New: func() any { return new(machine) }}

// answer runs the search for a recall, on the caller's goroutine.
func (s *search) answer(ctx context.Context, target float64) (read.Result, error) {
	m := s.begin(ctx, target)
	defer m.close()
	task.Run(ctx, m)
	return m.result, m.err
}

// run is answer for a search that has its plan already, and needs no slot.
func (s *search) run(ctx context.Context) (read.Result, error) { return s.answer(ctx, 0) }

// begin returns a machine, which the caller must close.
func (s *search) begin(ctx context.Context, target float64) *machine {
	m := machines.Get().(*machine)
	m.search, m.ctx, m.target, m.lapped, m.stage = s, ctx, target, wait.Elapsed(), (*machine).planSearch
	s.deadline, _ = ctx.Deadline()
	return m
}

// close gives back whatever the machine holds, at any stage.
func (m *machine) close() {
	m.question.endExchange()
	if m.finishing.Remote != nil {
		m.finishing.Remote.Close()
	}
	m.hidden.Release()
	m.ReleaseSlot()
	m.remoteSlot.Release()
	if m.bulky {
		m.bulky = false
		m.host.bulkyReads.Release()
	}
	m.request.Exact = m.request.Exact && !m.madeExact
	m.progress = progress{}
	m.question.reset()
	m.buffer.reset()
	machines.Put(m)
}

// Step implements task.Machine.
func (m *machine) Step(t *task.Task) task.Status {
	for m.stage != nil {
		if status := m.stage(m, t); status != task.Done {
			return status
		}
	}
	return task.Done
}

func (m *machine) then(next stage) task.Status {
	m.stage = next
	return task.Done
}

// fail ends the search, unless a node's reply was merely too long to share a lane.
func (m *machine) fail(err error) task.Status {
	if errors.Is(err, failure.TooLarge) && !m.bulky {
		return m.then((*machine).admitAsBulky)
	}
	m.err = err
	return m.then(nil)
}

// lap adds the time since the last lap to one of the search's timings.
func (m *machine) lap(spent *time.Duration) {
	now := wait.Elapsed()
	*spent += time.Duration(now - m.lapped)
	m.lapped = now
}

func (m *machine) planSearch(*task.Task) task.Status {
	if m.target == 0 {
		return m.askAfresh()
	}
	m.plan(m.target)
	if m.class() != fanout.Interactive {
		return m.askAfresh()
	}
	m.slot.Patient, m.remoteSlot.Patient = m.request.Batch, m.request.Batch
	if m.replica.Local() == nil {
		return m.then((*machine).admitRemote)
	}
	return m.then((*machine).admit)
}

func (m *machine) admitRemote(t *task.Task) task.Status {
	status, err := m.remoteQueue.Take(m.ctx, t, &m.remoteSlot)
	if status != task.Done {
		return status
	}
	if err != nil {
		m.lap(&m.timing.Queued)
		return m.fail(err)
	}
	return m.then((*machine).admit)
}

func (m *machine) admit(t *task.Task) task.Status {
	status, err := m.host.searches.Take(m.ctx, t, &m.slot)
	if status != task.Done {
		return status
	}
	m.lap(&m.timing.Queued)
	if err != nil {
		return m.fail(err)
	}
	return m.askAfresh()
}

// admitAsBulky starts the search again, taking turns with the others whose replies may be of any length.
func (m *machine) admitAsBulky(t *task.Task) task.Status {
	m.ReleaseSlot()
	if !t.MayBlock() {
		return task.Blocking
	}
	m.err = m.host.bulkyReads.Acquire(m.ctx, 0)
	m.lap(&m.timing.Queued)
	if m.err != nil {
		return m.then(nil)
	}
	m.bulky = true
	return m.askAfresh()
}

func (m *machine) askAfresh() task.Status {
	m.asks, m.collector, m.keysOnly = 0, m.request.FirstAsk(), m.beginsWithKeysOnly()
	return m.then((*machine).ask)
}

// ask begins to run the collector on the sealed side. An approximate search gets fewer rows
// than it asks for only if it has searched every cell.
func (m *machine) ask(t *task.Task) task.Status {
	m.hidden.Release()
	m.hidden = readreplica.Exclusion{}
	if m.asks > 1 || m.collector.Aggregates() { // Both sides are to leave out the stale rows before they collect.
		if m.replica.Local() == nil {
			return m.fail(readreplica.ErrNeedsMirrors)
		}
		if !t.MayBlock() {
			return task.Blocking
		}
		m.hidden = m.replica.Local().Exclude(m.mask())
		m.token = max(m.token, m.hidden.Token)
		m.lap(&m.timing.Growing)
	}
	m.asks++
	m.prober = prober{search: m.search, asking: m.request}
	request := &m.prober.asking
	request.Collector, request.Visibility, request.Precise = m.collector, m.hidden.Visibility, m.precise
	if m.keysOnly {
		request.Projection = read.Projection{}
	}
	switch {
	case !m.approximate():
		m.prober.round = round{kind: allRegions, parts: m.regions()}
		return m.then((*machine).sendRound)
	case m.reference:
		return m.then((*machine).askForReference)
	}
	return m.then((*machine).route)
}

// askForReference blocks, which is safe because the sampler has a goroutine of its own.
func (m *machine) askForReference(*task.Task) task.Status {
	var err error
	m.sealed, err = m.probeNear(m.ctx, m.prober.asking)
	if err != nil {
		return m.fail(err)
	}
	return m.then((*machine).awaitSnapshot)
}

func (m *machine) sendRound(t *task.Task) task.Status {
	p, class := &m.prober, m.class()
	if m.approximate() {
		class = p.roundClass(class)
	}
	if class.Lane != fanout.Interactive.Lane && !t.MayBlock() {
		return task.Blocking // Its replies may take long to decode.
	}
	if len(p.distances) > 0 {
		m.host.metrics.rounds.Inc()
	}
	call := m.prepare(&m.question, &p.asking, class)
	// A filter may reject the rows of the likely cells, so then none is known to be unlikely.
	call.Prune = p.round.mayPrune && p.asking.Filter == nil
	call.Urgent = m.timing.Rounds > 0 && p.asking.Filter == nil // Under a filter, many searches have a further round.
	m.question.start(m.ctx, t, p.round.parts, m.approximate() && wantsCeiling(&p.asking))
	m.timing.Exact = m.timing.Exact || m.request.Exact
	m.timing.Rounds++
	m.timing.Calls += len(call.Assigned)
	return m.then((*machine).gather)
}

// stepQuestion waits for the query nodes.
func (m *machine) stepQuestion(t *task.Task) task.Status {
	if status := m.question.Step(t); status != task.Done {
		if !m.slot.Held() { // The search has proved slow.
			m.remoteSlot.Release()
		}
		return status
	}
	m.timing.Nodes.add(m.question.waits)
	return task.Done
}

func (m *machine) gather(t *task.Task) task.Status {
	q := &m.question
	if status := m.stepQuestion(t); status != task.Done {
		return status
	}
	if q.err != nil {
		m.lap(&m.timing.Sealed)
		return m.fail(q.err)
	}
	if !m.checkGuess(q.results) {
		return m.then((*machine).sendRound)
	}
	if !m.approximate() {
		m.sealed = sealedAnswer{results: q.results}
		return m.leaveSealed()
	}
	firstRound := len(m.prober.distances) == 0
	m.prober.absorb(q.results, q.call.Assigned)
	if m.prober.next() {
		return m.then((*machine).sendRound)
	}
	m.sealed = m.prober.outcome()
	if firstRound && m.startCloseCall(t) {
		return m.then((*machine).settleCloseCall)
	}
	return m.leaveSealed()
}

func (m *machine) leaveSealed() task.Status {
	m.ReleaseSlot() // It is for the query nodes' work, and a barrier or a slow read's turn may take long.
	m.lap(&m.timing.Sealed)
	return m.then((*machine).awaitSnapshot)
}

func (m *machine) awaitSnapshot(t *task.Task) task.Status {
	if m.snapshot.requested && !m.snapshot.pending.Ready() {
		m.remoteSlot.Release() // A barrier may take as long as an election.
	}
	if !m.snapshot.ready(m.ctx, t) {
		return task.Waiting
	}
	err := m.snapshot.Await(m.ctx)
	m.lap(&m.timing.Snapshot)
	m.timing.Barrier = m.snapshot.Wait()
	if err != nil {
		return m.fail(errNoSnapshot)
	}
	m.reads[0] = readreplica.Read{
		Request: m.request, Sealed: m.sealed.results, Asked: m.collector, Through: m.hidden.Through, Slow: m.class() == fanout.Scan,
		ByCell: m.sealed.cells != nil || m.approximate() && m.request.Filter != nil, Cells: m.sealed.cells,
	}
	m.finishing = readreplica.Finishing{Request: m.finishRequest(m.reads[:]), Buf: m.outcomes[:0]}
	m.stage = (*machine).awaitReplica
	return task.Yielded
}

// awaitReplica has the replica mask what the sealed side found, and merge in the growing rows.
func (m *machine) awaitReplica(t *task.Task) task.Status {
	if status := m.replica.StepFinish(m.ctx, t, &m.finishing); status != task.Done {
		m.expireRemoteSlot(t)
		return status
	}
	m.remoteSlot.Release()
	m.lap(&m.timing.Growing)
	m.stage = (*machine).judge
	return task.Yielded
}

// expireRemoteSlot gives up the slot of a search that has waited long for the replica, or has t woken when it will have.
func (m *machine) expireRemoteSlot(t *task.Task) {
	switch end := m.lapped + int64(admission.MaxRemoteSlotTime); {
	case !m.remoteSlot.Held():
	case wait.Elapsed() >= end:
		m.remoteSlot.Release()
	default:
		t.WakeAt(end)
	}
}

// judge ends the search if it has enough rows, and otherwise asks again.
func (m *machine) judge(*task.Task) task.Status {
	merged, err := m.takeFinished(&m.finishing)
	if err != nil {
		return m.fail(err)
	}
	if merged.More {
		return m.askAgain(merged.Next)
	}
	if m.approximate() {
		m.finish(&m.sealed, merged.Hits)
	}
	if m.keysOnly { // It is a scan, so sendRound has given it a goroutine.
		err := m.fillRows(m.ctx, merged.Hits)
		m.lap(&m.timing.Sealed)
		if err != nil {
			return m.fail(err)
		}
	}
	if m.target != 0 && reachesTinyRows(&m.request, merged.Hits) { // The index cannot rank those.
		m.request.Exact, m.madeExact = true, true
		return m.then((*machine).planSearch)
	}
	m.result = merged.Result
	return m.then(nil)
}

func (m *machine) askAgain(next read.Collector) task.Status {
	m.host.metrics.reasks.Inc()
	m.collector = next
	if m.gainsFromKeysOnly() {
		if m.replica.Local() == nil {
			return m.fail(readreplica.ErrNeedsMirrors)
		}
		m.keysOnly, m.collector.Limit = true, max(next.Limit, keysOnlyAsk)
	}
	return m.then((*machine).ask)
}
