package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// usualIntervals lets the shards write one seal while the one before is indexed and
	// loaded. Beyond that only intervals of the greatest size are made, as in a bulk
	// load, up to maxIntervals: a batch being loaded, one being indexed and the next.
	usualIntervals, maxIntervals = 2, 3 * maxBatch
	// intervalsAtOnce may be being written. One alone moves little more than 100 MB/s.
	intervalsAtOnce = 4
	// checkEvery is how often the shards hear of a limit on inserts, and are asked whether their logs are filling.
	checkEvery = 500 * time.Millisecond
	// quietPollEvery is the longest pause between polls of a collection that has quiesced.
	quietPollEvery = 15 * time.Second
	// replicaHedgeDelay is how long a replica may take over a trivial request
	// before another is asked.
	replicaHedgeDelay = 500 * time.Millisecond
)

// sealer moves writes from the logs to the sealed side. It divides the logs into intervals, has the shards
// write each as seal files, and has index nodes turn those into a delta.
type sealer struct {
	*env
	calls     *dispatcher
	ingest    *ingest
	stats     *regionStats
	damage    *damageReports
	workers   *workerPool
	compactor *compactor
	gc        *collector
	archiver  *archiver

	intervals          []*interval      // consecutive, from the view's frontier
	planned            []hlc.Timestamp  // the ends of further intervals of full size, which wait for room
	unplanned          int              // changes beyond the last interval, as of the last poll
	changeBytes        float64          // their mean size
	leaders            []transport.Addr // of each shard, as last heard
	sealers            []transport.Addr // likewise: see protocol.Backlog.Sealer
	polling, watching  bool
	lastPoll, nextPoll time.Time
	throttle           throttle
	backoff            backoff
	retryAt            time.Time     // after a failure; unlike nextPoll, nothing brings it forward
	since              time.Time     // no write above the last interval is older than this
	wanted             hlc.Timestamp // by Upkeep
	waitingSince       time.Time     // see Health.Waiting
	err                error         // see Health.Err
	offersAllowed      bool
	fanOutAllowed      bool
	spoilt             error // why the proposed view must be withdrawn, or nil
}

// interval is a stretch of all the shards' logs, on its way to the sealed side.
type interval struct {
	after, through hlc.Timestamp
	createdIn      view.Number
	due            time.Time // when it should have begun
	bytes, changes int
	full           bool          // it was made for its size
	seals          []string      // each shard's file, once it is written
	offers         []sealOffer   // of each shard; the zero value until it makes one
	attempted      []string      // the seal files of every attempt, until they are deleted
	prefixes       []string      // of every attempt at its job
	hedged         []*hedgedCall // all that were sent for it
	first          *interval     // of its batch, once it is in one
	sent, indexed  time.Time     // when its job began and ended
	commits        []*compaction // that its batch completes, if it is the first
	sealed         *protocol.Sealed
	uploading      bool // sealed is only an offer so far
	fanOut         bool // as in protocol.SealJob
	offeredBy      transport.Addr
	proposed       bool
	run            view.RunID // of its log segments, or zero
	segmentLost    bool       // the store had no room for one of them
}

// want asks that every write up to t be sealed at once.
func (s *sealer) want(t hlc.Timestamp) {
	if t > max(s.wanted, s.view.Frontier) {
		s.wanted = t
		s.pollNow()
	}
}

func (s *sealer) pollNow() { s.nextPoll = time.Time{} }

func (s *sealer) setIntervals(intervals []*interval) {
	s.intervals, s.ingest.sealingBytes, s.ingest.oldestSeal = intervals, 0, time.Time{}
	if len(intervals) > 0 {
		s.ingest.oldestSeal, s.ingest.oldestBytes = intervals[0].due, intervals[0].bytes
	}
	for _, c := range intervals {
		s.ingest.sealingBytes += c.bytes
	}
}

func (s *sealer) unsealedChanges() int {
	changes := s.unplanned
	for _, c := range s.intervals {
		changes += c.changes
	}
	return changes
}

// lastEnd returns where the next interval begins.
func (s *sealer) lastEnd() hlc.Timestamp {
	if intervals := s.intervals; len(intervals) > 0 {
		return intervals[len(intervals)-1].through
	}
	return s.view.Frontier
}

// poll asks every shard what it holds above the last interval, when it is time to.
func (s *sealer) poll() {
	s.beginPlanned()
	s.throttle.update(s.ingest, s.compactor.pressure())
	if s.polling || !s.pollIsDue() {
		return
	}
	s.polling, s.lastPoll = true, s.now
	planning := s.roomForInterval()
	if planning {
		s.nextPoll = s.now.Add(s.policy.SealAge / 2)
	}
	shards, after, wanted := len(s.collection.Shards), s.lastEnd(), s.wanted
	var backlogs []protocol.Backlog
	answers := 0
	for i := range shards {
		ask := protocol.AskBacklog{Shard: s.shard(i), After: after, Budget: s.sealBytes() / shards, InsertLimit: s.throttle.limit / shards}
		if s.backoff.failing() {
			ask.NetLimit = s.sealBytes()
		}
		s.calls.send(&hedgedCall{
			nodes: s.replicas(i), kind: protocol.KindBacklog, hedgeDelay: replicaHedgeDelay,
			request: func() any { return ask },
			done: func(_, reply any, err error) {
				if err == nil {
					backlogs = append(backlogs, reply.(protocol.Backlog))
					s.heardLeader(i, reply.(protocol.Backlog).Leader)
					s.sealers[i] = reply.(protocol.Backlog).Sealer
				} else {
					s.noteDue(err)
				}
				answers++
				s.polling = answers < shards
				if len(backlogs) < shards {
					return
				}
				s.ingest.crowded = slices.ContainsFunc(backlogs, func(b protocol.Backlog) bool { return b.Crowded })
				if after != s.lastEnd() {
					return
				}
				s.ingest.waitingBytes = 0
				for _, b := range backlogs {
					s.ingest.waitingBytes += b.Bytes
				}
				if planning {
					s.consider(backlogs, wanted)
				}
			},
		})
	}
}

// pollIsDue reports whether to ask the shards: to plan an interval, to set or renew the limit on inserts,
// or to learn that the logs are filling behind a slow seal, which is hedged only then.
func (s *sealer) pollIsDue() bool {
	if !s.reachedOrWake(s.retryAt) {
		return false
	}
	room := s.roomForInterval()
	throttling := s.throttle.limit > 0 || s.ingest.searched && s.ingest.behindFor() > 0 && s.ingest.sealsLate()
	checking := throttling || !room && !s.ingest.crowded && s.reachedOrWake(s.ingest.oldestSeal.Add(stragglerAfter))
	return room && s.reachedOrWake(s.nextPoll) || checking && s.reachedOrWake(s.lastPoll.Add(checkEvery))
}

func (s *sealer) roomForInterval() bool {
	intervals, writing := s.intervals, 0
	for _, c := range intervals {
		if !c.written() {
			writing++
		}
	}
	if len(intervals) < usualIntervals && writing == 0 {
		return true
	}
	return !s.backoff.failing() && len(intervals) < maxIntervals && writing < intervalsAtOnce && (intervals[len(intervals)-1].full || s.commitsNeedInterval())
}

// replicas returns a shard's replicas, the likeliest leader first.
func (s *sealer) replicas(shard int) []transport.Addr {
	members := s.collection.Shards[shard].Members
	first := max(0, slices.Index(members, s.leaders[shard]))
	return slices.Concat(members[first:], members[:first])
}

// writers returns a shard's replicas in the order in which to ask them for a seal.
func (s *sealer) writers(shard int) []transport.Addr {
	replicas := s.replicas(shard)
	if i := slices.Index(replicas, s.sealers[shard]); i > 0 {
		replicas[0], replicas[i] = replicas[i], replicas[0]
	}
	return replicas
}

func (s *sealer) heardLeader(shard int, leader transport.Addr) {
	// A replica that knows of no leader may be cut off, and would report an
	// empty backlog for ever. Try its neighbour next.
	if replicas := s.replicas(shard); !slices.Contains(replicas, leader) {
		leader = replicas[1%len(replicas)]
	}
	s.leaders[shard] = leader
}

// consider begins an interval if the backlogs, which were asked for after wanted was,
// are large enough or old enough.
func (s *sealer) consider(backlogs []protocol.Backlog, wanted hlc.Timestamp) {
	after := s.lastEnd()
	changes, bytes, newest := 0, 0, after
	net := 0
	for _, b := range backlogs {
		net += b.NetBytes
		changes, bytes, newest = changes+b.Changes, bytes+b.Bytes, max(newest, b.Newest)
	}
	s.unplanned, s.changeBytes = changes, max(1, float64(bytes)/float64(max(changes, 1)))
	ends, limit := fullIntervals(backlogs), hlc.Max
	if len(ends) > 0 {
		limit = ends[0]
	}
	if changes == 0 && len(s.intervals) == 0 && s.final == nil {
		s.noteProgress()
	}
	if wanted > newest && wanted == s.wanted {
		// No log has got there. Sealing to a client's guess at the future would
		// drag the shards' clocks along, so wait to be asked again.
		s.wanted = 0
		s.compactor.forgetFutureWant()
	}
	full := changes >= s.policy.SealRows || limit != hlc.Max
	if s.backoff.failing() && net < bytes && net <= s.sealBytes() {
		// There may be no room for the oldest writes. Sealed together with the deletes that
		// followed them they need little, and the deletes then free more.
		limit = hlc.Max
	}
	old := s.policy.waitedEnough(changes, s.now.Sub(s.since))
	if changes > 0 {
		s.ingest.written, s.ingest.newest = s.now, newest
	} else if s.ingest.bulkLoad() && s.view.Floor < s.ingest.newest {
		// A slow copy may be keeping the logs full. The load has not ended, and a rush of
		// compactions would only slow that node further.
		s.ingest.written, s.ingest.flooded = s.now, s.now
	}
	switch {
	case len(s.intervals) >= usualIntervals && limit == hlc.Max && (changes > 0 || !s.commitsNeedInterval()):
		s.nextPoll = s.now.Add(s.policy.SealAge / 16)
	case full || old || after < s.wanted && s.wanted <= newest || changes == 0 && s.commitsNeedInterval():
		// No delta spans an empty interval, so an idle log is made to tick.
		s.beginInterval(&interval{
			due: s.nextDue(), after: after, through: max(after+1, min(newest, limit)), full: full,
			bytes: min(bytes, s.sealBytes()),
		})
		if len(ends) > 1 && !s.backoff.failing() {
			s.planned = ends[1:]
		}
		s.since = s.now
		if full || s.wanted > newest || s.commitsNeedInterval() {
			s.nextPoll = s.now
		}
	case changes == 0:
		s.since = s.now
		if !slices.ContainsFunc(backlogs, func(b protocol.Backlog) bool { return !b.Quiet }) {
			s.awaitWaking()
		}
	default:
		s.nextPoll = s.now.Add(min(s.policy.SealAge/4, s.since.Add(s.policy.SealAge).Sub(s.now)))
	}
}

// awaitWaking replaces the routine polls of a collection that has quiesced with one long call. Gateways wake all its shards together.
func (s *sealer) awaitWaking() {
	if s.nextPoll.After(s.now) {
		s.nextPoll = s.now.Add(2 * quietPollEvery)
	}
	if s.watching {
		return
	}
	s.watching = true
	ask := protocol.AskBacklog{Shard: s.shard(0), After: s.lastEnd(), Wait: quietPollEvery}
	s.calls.call(Call{To: s.leaders[0], Kind: protocol.KindBacklog, Request: ask, Timeout: 2 * quietPollEvery}, func(any, error) {
		s.watching = false
		if usual := s.lastPoll.Add(s.policy.SealAge / 2); usual.Before(s.nextPoll) {
			s.nextPoll = usual
		}
	})
}

// nextDue returns when an interval that begins now was due. After an outage that is long ago, so
// its seal is late from the start, and compaction yields to it.
func (s *sealer) nextDue() time.Time {
	if due := s.since.Add(s.policy.SealAge); s.unplanned > 0 && !s.since.IsZero() && due.Before(s.now) {
		return due
	}
	return s.now
}

// fullIntervals returns the ends of consecutive intervals, in each of which some
// shard has at least three quarters of its budget, and none has more than one write beyond it.
func fullIntervals(backlogs []protocol.Backlog) (ends []hlc.Timestamp) {
	for after := hlc.Timestamp(0); ; {
		end := hlc.Max
		for _, b := range backlogs {
			passed, _ := slices.BinarySearch(b.Marks, after+1)
			if last := passed + protocol.MarksPerBudget - 1; last < len(b.Marks) {
				end = min(end, b.Marks[last])
			}
		}
		if end == hlc.Max {
			return ends
		}
		ends, after = append(ends, end), end
	}
}

// beginPlanned begins the intervals that the last poll found, so that slow polls do not limit the rate of sealing.
func (s *sealer) beginPlanned() {
	for len(s.planned) > 0 && s.roomForInterval() {
		s.beginInterval(&interval{due: s.nextDue(), after: s.lastEnd(), through: s.planned[0], full: true, bytes: s.sealBytes()})
		s.planned = s.planned[1:]
	}
}

// beginInterval has a replica of each shard write its seal file.
func (s *sealer) beginInterval(c *interval) {
	c.createdIn, c.seals = s.currentNumber(), make([]string, len(s.collection.Shards))
	c.run = s.archiver.runFor(c)
	c.offers = make([]sealOffer, len(c.seals))
	c.changes = min(s.unplanned, int(math.Ceil(float64(c.bytes)/s.changeBytes)))
	s.unplanned -= c.changes
	s.ingest.waitingBytes = max(0, s.ingest.waitingBytes-c.bytes)
	s.ingest.noteInterval(c)
	s.setIntervals(append(s.intervals, c))
	s.noteDue(nil)
	for i := range c.seals {
		s.sealShard(c, i)
	}
}

func (s *sealer) sealShard(c *interval, i int) {
	ticket := "" // of the first attempt, and also its file
	e := &hedgedCall{
		nodes: s.writers(i), kind: protocol.KindSeal, hedgeDelay: allow(2*replicaHedgeDelay, c.bytes),
		backups: func() []transport.Addr {
			if !s.ingest.logsAtRisk() {
				return nil
			}
			return s.replicas(i)
		},
		done: func(request, reply any, err error) {
			if err != nil {
				s.ingest.noteWriteFailure(err)
				s.giveUp(c, "no replica of "+s.collection.ShardName(i)+" could seal", err)
				return
			}
			c.seals[i] = request.(protocol.Seal).File
			if stored, _ := reply.(protocol.SealStored); stored.NoRoomForSegment {
				c.segmentLost = true
			}
		},
	}
	offering := s.usesOffers()
	e.request = func() any {
		seal := protocol.Seal{Shard: s.shard(i), After: c.after, Through: c.through, File: s.filePrefix(c.createdIn) + ".seal"}
		seal.Segment = s.archiver.segment(c, i)
		c.attempted = append(c.attempted, seal.File)
		if offering && ticket == "" {
			ticket, seal.Ticket = seal.File, seal.File
		}
		return seal
	}
	c.hedged = append(c.hedged, e)
	s.calls.send(e)
	if offering {
		s.calls.awaitOffer(e, protocol.KindSealOffer, ticket, func(node transport.Addr, _ any) { c.offers[i] = sealOffer{ticket, node} })
	}
}

func (c *interval) written() bool { return !slices.Contains(c.seals, "") }

// sealAgain forgets an interval and those after it. The logs still hold their writes,
// so this repairs anything that can go wrong before a view is published.
func (s *sealer) sealAgain(from *interval, why string, err error) {
	s.log.Warn("sealing again: "+why, "after", from.after, "error", err)
	s.noteDue(explain(why, err))
	first := slices.Index(s.intervals, from)
	var prefixes []string
	for _, c := range s.intervals[first:] {
		prefixes = append(prefixes, c.prefixes...)
		for _, done := range c.commits {
			prefixes = append(prefixes, done.prefixes...)
		}
		for _, e := range c.hedged {
			s.calls.abandon(e)
		}
		s.compactor.release(c)
		s.discardSeals(c)
		s.discardSegments(c)
	}
	s.gc.discardJobs(prefixes)
	s.archiver.endRun()
	s.setIntervals(s.intervals[:first])
	s.planned, s.since, s.nextPoll = nil, time.Time{}, s.now
	s.retryAt = s.now.Add(s.backoff.next())
	s.gc.noteOrphans()
}

func explain(why string, err error) error {
	return fmt.Errorf("%s: %w", why, cmp.Or(err, error(failure.Unavailable)))
}
