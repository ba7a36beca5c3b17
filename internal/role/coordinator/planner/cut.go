package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// usualCuts lets the shards write one seal while the one before is indexed and
	// loaded. Beyond that only cuts of the greatest size are made, as in a bulk
	// load, up to maxCuts: a wave being loaded, one being indexed and the next.
	usualCuts, maxCuts = 2, 3 * maxWave
	// cutsAtOnce may be being written. One alone moves little more than 100 MB/s.
	cutsAtOnce = 4
	// replicaPatience is how long a replica may take over a trivial request
	// before another is asked.
	replicaPatience = 500 * time.Millisecond
)

// sealing is the state of the handoff from the growing side.
type sealing struct {
	cuts          []*cut           // consecutive, from the view's frontier
	leaders       []transport.Addr // of each shard, as last heard
	polling       bool
	nextPoll      time.Time
	backoff       backoff
	writeFailures int           // in a row, of seals and of their views; see makeRoom
	retryAt       time.Time     // after a failure; unlike nextPoll, nothing brings it forward
	since         time.Time     // no write above the last cut is older than this
	wanted        hlc.Timestamp // by Upkeep
	written       time.Time     // when a backlog was last seen
	newest        hlc.Timestamp // no write that was seen is later
	flooded       time.Time     // when a wave last showed a bulk load
	crowded       bool          // some shard's log is filling, as of the last poll
	due           time.Time     // see Health.Waiting
	err           error         // see Health.Err
}

// cut is an interval of all the shards' logs, on its way to the sealed side.
type cut struct {
	after, through hlc.Timestamp
	born           view.Number
	bytes          int
	full           bool          // it was made for its size
	seals          []string      // each shard's file, once it is written
	attempted      []string      // the seal files of every attempt, until they are deleted
	prefixes       []string      // of every attempt at its job
	errands        []*errand     // all that were sent for it
	first          *cut          // of its wave, once it is in one
	sent, indexed  time.Time     // when its job began and ended
	commits        []*compaction // that its wave completes, if it is the first
	sealed         *protocol.Sealed
	proposed       bool
}

func (s *sealing) want(t, frontier hlc.Timestamp) {
	if t > max(s.wanted, frontier) {
		s.wanted, s.nextPoll = t, time.Time{}
	}
}

// cutThrough returns where the next cut begins.
func (p *Planner) cutThrough() hlc.Timestamp {
	if cuts := p.sealing.cuts; len(cuts) > 0 {
		return cuts[len(cuts)-1].through
	}
	return p.view.Frontier
}

// cut asks every shard what it holds above the last cut, when it is time to.
func (p *Planner) cut() {
	s := &p.sealing
	if s.polling || !p.roomToCut() || !p.due(s.nextPoll) || !p.due(s.retryAt) {
		return
	}
	s.polling, s.nextPoll = true, p.now.Add(p.policy.SealAge/2)
	shards, after, wanted := len(p.collection.Shards), p.cutThrough(), s.wanted
	var backlogs []protocol.Backlog
	answers := 0
	for i := range shards {
		ask := protocol.AskBacklog{Shard: p.shard(i), After: after, Budget: p.sealBytes() / shards}
		if s.backoff.failing() {
			ask.NetLimit = p.sealBytes()
		}
		p.send(&errand{
			nodes: p.replicas(i), kind: protocol.KindBacklog, patience: replicaPatience,
			request: func() any { return ask },
			done: func(_, reply any, err error) {
				if err == nil {
					backlogs = append(backlogs, reply.(protocol.Backlog))
					p.heardLeader(i, reply.(protocol.Backlog).Leader)
				} else {
					p.noteDue(err)
				}
				answers++
				if s.polling = answers < shards; len(backlogs) == shards && after == p.cutThrough() {
					p.consider(backlogs, wanted)
				}
			},
		})
	}
}

func (p *Planner) roomToCut() bool {
	cuts, writing := p.sealing.cuts, 0
	for _, c := range cuts {
		if !c.written() {
			writing++
		}
	}
	if len(cuts) < usualCuts && writing == 0 {
		return true
	}
	return !p.sealing.backoff.failing() && len(cuts) < maxCuts && writing < cutsAtOnce && (cuts[len(cuts)-1].full && !p.overfull() || p.needsCut())
}

func (p *Planner) shard(i int) catalog.ShardID {
	return catalog.ShardID{Collection: p.collection.ID, Index: i}
}

// replicas returns a shard's replicas, the likeliest leader first.
func (p *Planner) replicas(shard int) []transport.Addr {
	members := p.collection.Shards[shard].Members
	first := max(0, slices.Index(members, p.sealing.leaders[shard]))
	return slices.Concat(members[first:], members[:first])
}

func (p *Planner) heardLeader(shard int, leader transport.Addr) {
	// A replica that knows of no leader may be cut off, and would report an
	// empty backlog for ever. Try its neighbour next.
	if replicas := p.replicas(shard); !slices.Contains(replicas, leader) {
		leader = replicas[1%len(replicas)]
	}
	p.sealing.leaders[shard] = leader
}

// consider begins a cut if the backlogs, which were asked for after wanted was,
// are large enough or old enough.
func (p *Planner) consider(backlogs []protocol.Backlog, wanted hlc.Timestamp) {
	s, after := &p.sealing, p.cutThrough()
	changes, bytes, newest, limit := 0, 0, after, hlc.Max
	s.crowded = false
	net := 0
	for _, b := range backlogs {
		net += b.NetBytes
		s.crowded = s.crowded || b.Crowded
		changes, bytes, newest = changes+b.Changes, bytes+b.Bytes, max(newest, b.Newest)
		if b.Cut > after {
			limit = min(limit, b.Cut)
		}
	}
	if changes == 0 && len(s.cuts) == 0 && p.publishing.final == nil {
		p.noteProgress()
	}
	if wanted > newest && wanted == s.wanted {
		// No log has got there. Sealing to a client's guess at the future would
		// drag the shards' clocks along, so wait to be asked again.
		s.wanted, p.compactions.wanted = 0, min(p.compactions.wanted, p.view.Frontier)
	}
	full := changes >= p.policy.SealRows || limit != hlc.Max
	if s.backoff.failing() && net < bytes && net <= p.sealBytes() {
		// There may be no room for the oldest writes. Sealed together with the deletes that
		// followed them they need little, and the deletes then free more.
		limit = hlc.Max
	}
	old := changes > 0 && p.now.Sub(s.since) >= p.policy.SealAge
	if changes > 0 {
		s.written, s.newest = p.now, newest
	} else if p.loading() && p.view.Floor < s.newest {
		// A slow copy may be keeping the logs full. The load has not ended, and a rush of
		// compactions would only slow that node further.
		s.written, s.flooded = p.now, p.now
	}
	switch {
	case len(s.cuts) >= usualCuts && limit == hlc.Max && (changes > 0 || !p.needsCut()):
		s.nextPoll = p.now.Add(p.policy.SealAge / 16)
	case full || old || after < s.wanted && s.wanted <= newest || changes == 0 && p.needsCut():
		// No delta spans an empty interval, so an idle log is made to tick.
		p.beginCut(&cut{
			after: after, through: max(after+1, min(newest, limit)), full: full,
			bytes: min(bytes, p.sealBytes()),
		})
		s.since = p.now
		if full || s.wanted > newest || p.needsCut() {
			s.nextPoll = p.now
		}
	case changes == 0:
		s.since = p.now
	default:
		s.nextPoll = p.now.Add(min(p.policy.SealAge/4, s.since.Add(p.policy.SealAge).Sub(p.now)))
	}
}

// beginCut has a replica of each shard write its seal file.
func (p *Planner) beginCut(c *cut) {
	c.born, c.seals = p.birth(), make([]string, len(p.collection.Shards))
	p.sealing.cuts = append(p.sealing.cuts, c)
	p.noteDue(nil)
	for i := range c.seals {
		e := &errand{
			nodes: p.replicas(i), kind: protocol.KindSeal, patience: allow(2*replicaPatience, c.bytes),
			standIns: func() []transport.Addr {
				if !p.sealsAreLate() {
					return nil
				}
				return p.replicas(i)
			},
			request: func() any {
				file := p.job(c.born).Prefix + ".seal"
				c.attempted = append(c.attempted, file)
				return protocol.Seal{Shard: p.shard(i), After: c.after, Through: c.through, File: file}
			},
			done: func(request, _ any, err error) {
				if err != nil {
					p.noteWriteFailure(err)
					p.sealAgain(c, "no replica of "+p.collection.ShardName(i)+" could seal", err)
					return
				}
				c.seals[i] = request.(protocol.Seal).File
			},
		}
		c.errands = append(c.errands, e)
		p.send(e)
	}
}

func (c *cut) written() bool { return !slices.Contains(c.seals, "") }

// sealAgain forgets a cut and those after it. The logs still hold their writes,
// so this mends anything that can go wrong before a view is published.
func (p *Planner) sealAgain(from *cut, why string, err error) {
	p.log.Warn("sealing again: "+why, "after", from.after, "error", err)
	p.noteDue(fmt.Errorf("%s: %w", why, cmp.Or(err, error(failure.Unavailable))))
	s := &p.sealing
	first := slices.Index(s.cuts, from)
	var prefixes []string
	for _, c := range s.cuts[first:] {
		prefixes = append(prefixes, c.prefixes...)
		for _, done := range c.commits {
			prefixes = append(prefixes, done.prefixes...)
		}
		for _, e := range c.errands {
			p.abandon(e)
		}
		p.forgetCompactions(c)
		p.discardSeals(c)
	}
	p.discardJobs(prefixes)
	s.cuts, s.since, s.nextPoll = s.cuts[:first], time.Time{}, p.now
	s.retryAt = p.now.Add(s.backoff.next())
	p.noteOrphans()
}
