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

	// Damaged has the files that await mending, and when each was first reported.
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
	health := Health{Waiting: p.sealing.due, Err: p.sealing.err, Damaged: p.damagedSince(), Overgrown: p.overgrownRegions()}
	for _, h := range p.hosts.all {
		health.Silent = health.Silent || h.silent && !h.unlisted
		if !h.behind.IsZero() && !h.down && slices.Contains(p.losses.owners, h.addr) {
			health.Lagging = append(health.Lagging, Laggard{h.addr, h.behind, h.trouble()})
		}
	}
	if health.Waiting.IsZero() {
		return health
	}
	switch cuts := p.sealing.cuts; {
	case p.publishing.final != nil:
		health.Stage = "the object store to take the next view"
	case p.publishing.next != nil || len(p.healthy()) == 0:
		health.Stage = "query nodes to load a copy of every region"
		for _, h := range p.hosts.all {
			if err := h.trouble(); err != nil {
				health.Err = err
			}
		}
	case len(cuts) == 0 || !cuts[0].written():
		health.Stage = "the stream nodes to write seal files"
	case len(p.indexers.alive) == 0:
		health.Stage = "an index node, since none is alive"
	case cuts[0].first == nil && p.outrunsCompaction():
		health.Stage = "the index nodes to finish a compaction"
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
func (p *Planner) noteDue(err error) {
	if p.sealing.due.IsZero() {
		p.sealing.due = p.now
	}
	if err != nil {
		p.sealing.err = err
	}
}

// noteProgress ends the wait, and begins another if work remains.
func (p *Planner) noteProgress() {
	p.sealing.due, p.sealing.err, p.sealing.writeFailures = time.Time{}, nil, 0
	if len(p.sealing.cuts) > 0 {
		p.noteDue(nil)
	}
}
