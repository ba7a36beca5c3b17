package planner

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Health says what a planner is waiting for. It gives the times at which the waits began, so
// it stays true without another Step. Short waits are normal.
type Health struct {
	// Waiting is since when the frontier has been due to advance, or zero. Stage says what
	// it waits for, and Err is the last failure since then, if any.
	Waiting time.Time
	Stage   string
	Err     error

	// Damaged has the files that await repair, and when each was first reported.
	Damaged map[string]time.Time

	Overgrown []OvergrownRegion

	Lagging []Laggard
	// Silent says that some query node does not answer, although etcd lists it as alive.
	Silent bool
}

// Laggard is a query node that lacks part of the newest view.
type Laggard struct {
	Node  transport.Addr
	Since time.Time
	Err   error // or nil, if it is only slow
}

// Health describes the planner as of its last Step.
func (p *Planner) Health() Health {
	health := Health{Waiting: p.sealer.waitingSince, Err: p.sealer.err, Damaged: p.damage.damagedSince(), Overgrown: p.compactor.overgrownRegions()}
	for _, h := range p.nodes.all {
		health.Silent = health.Silent || h.silent && !h.unlisted
		if !h.behind.IsZero() && !h.down && slices.Contains(p.nodes.losses.owners, h.addr) {
			health.Lagging = append(health.Lagging, Laggard{h.addr, h.behind, h.trouble()})
		}
	}
	if health.Waiting.IsZero() {
		return health
	}
	switch intervals := p.sealer.intervals; {
	case p.final != nil || p.publisher.unconfirmed != nil:
		health.Stage = "the object store to take the next view"
	case len(p.Uploading()) > 0:
		health.Stage = "an index node to store the delta"
	case p.sealer.awaitsUploads():
		health.Stage = "the stream nodes to write seal files"
	case p.draft != nil || len(p.nodes.healthy()) == 0:
		health.Stage = "query nodes to load a copy of every region"
		for _, h := range p.nodes.all {
			if err := h.trouble(); err != nil {
				health.Err = err
			}
		}
	case len(intervals) == 0 || !intervals[0].written():
		health.Stage = "the stream nodes to write seal files"
	case len(p.workers.alive) == 0:
		health.Stage = "an index node, since none is alive"
	default:
		health.Stage = "the index nodes to make a delta"
	}
	return health
}

// trouble returns why a node failed its last Prepare or could not complete it, or nil.
func (h *host) trouble() error {
	if h.failure != "" && !h.silent {
		return errors.New(h.failure)
	}
	return h.err
}

// noteDue records that the frontier should advance, and why it has not, if that is known.
func (s *sealer) noteDue(err error) {
	if s.waitingSince.IsZero() {
		s.waitingSince = s.now
	}
	if err != nil {
		s.err = err
	}
}

// noteProgress ends the wait, and begins another if work remains.
func (s *sealer) noteProgress() {
	s.waitingSince, s.err, s.ingest.writeFailures = time.Time{}, nil, 0
	if len(s.intervals) > 0 {
		s.noteDue(nil)
	}
}
