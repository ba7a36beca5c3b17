package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxBatch bounds the intervals that are indexed at once, and that one view adds. A bulk
	// load moves a batch in the time that it takes to index, load and publish one interval.
	// Three batches of the largest intervals are about what the shards may leave unsealed.
	maxBatch = 16
	// intervalsPerWorker jobs of a batch take about 2 GB of a node.
	intervalsPerWorker = 3
	// regionsPerInterval keeps a young collection's batches from swamping its few regions.
	regionsPerInterval = 4
	// maxCarriers bounds the jobs of a batch that place remnants, about a seal's weight
	// of them each. Each must read the keys of all the intervals before it.
	maxCarriers = 10
)

// batch returns the oldest batch: intervals that are being indexed together, or whose deltas
// await one view.
func (s *sealer) batch() []*interval {
	n := 0
	for n < len(s.intervals) && s.intervals[n].first == s.intervals[0] {
		n++
	}
	return s.intervals[:n]
}

// waiting returns the intervals that are in no batch yet.
func (s *sealer) waiting() []*interval {
	n := 0
	for n < len(s.intervals) && s.intervals[n].first != nil {
		n++
	}
	return s.intervals[n:]
}

// index has index nodes turn the waiting intervals' seal files into deltas. Which regions
// there are changes only between batches, so each job can route rows to exactly the
// regions of the view that will name its delta. A batch may begin once the one before
// is in a proposed view, since it is sealed again if that view is withdrawn.
func (s *sealer) index() {
	intervals, next := s.waiting(), *s.view
	if ahead := len(s.intervals) - len(intervals); ahead > 0 {
		if !s.intervals[ahead-1].proposed {
			return
		}
		next = *s.draft
	}
	if len(intervals) == 0 || len(s.workers.alive) == 0 || !intervals[0].readable() {
		return
	}
	if unreadable := slices.IndexFunc(intervals, func(c *interval) bool { return !c.readable() }); unreadable >= 0 {
		intervals = intervals[:unreadable]
	}
	if len(intervals) >= bulkLoadIntervals && intervals[bulkLoadIntervals-1].full {
		s.ingest.flooded = s.now
	}
	intervals = intervals[:min(len(intervals), maxBatch, intervalsPerWorker*len(s.workers.active()))]
	first := intervals[0]
	commits, load := s.compactor.claim(first, &next, s.remnantAllowance(intervals))
	first.commits = commits
	next.Regions = slices.Clone(next.Regions)
	first.commit(&next)
	routable := 0 // with none, the first job makes the regions that the others will need
	for _, r := range next.Regions {
		if r.Suits(s.collection.Metric) {
			routable++
		}
	}
	intervals = intervals[:min(len(intervals), max(1, routable/regionsPerInterval))]
	s.indexBatch(intervals, &next, min(len(intervals), maxCarriers, 1+load/s.sealBytes()))
}

// remnantAllowance returns the bytes of remnants at which a batch commits no further compaction. While searches
// depend on its speed, that is its own weight, so that remnants can at most about double its time.
func (s *sealer) remnantAllowance(batch []*interval) (bytes int) {
	for _, c := range batch[:min(len(batch), maxCarriers)] {
		if s.ingest.searched {
			bytes += max(c.bytes, s.sealBytes()/8)
		} else {
			bytes += s.sealBytes()
		}
	}
	return bytes
}

// indexBatch shares the remnants of the batch's compactions among its first few jobs.
func (s *sealer) indexBatch(intervals []*interval, next *view.View, carriers int) {
	jobs, loads := make([]protocol.SealJob, len(intervals)), make([]int, len(intervals))
	for _, done := range intervals[0].commits {
		i := slices.Index(loads, slices.Min(loads[:carriers]))
		jobs[i].Remnants, loads[i] = append(jobs[i].Remnants, done.remnant), loads[i]+s.compactor.remnantBytes(done)
		if deltas := next.DeltasAfter(done.remnant.Base); len(deltas) > len(jobs[i].Deltas) {
			jobs[i].Deltas = deltas
		}
	}
	for i, c := range intervals {
		jobs[i].Regions = next.Regions
		var earlier []*interval
		if len(jobs[i].Remnants) > 0 {
			earlier = slices.Clone(intervals[:i])
		}
		c.first = intervals[0]
		s.indexInterval(c, earlier, jobs[i], c.bytes+2*loads[i])
	}
}

// indexInterval sends an interval's job, which needs the keys of some earlier ones.
func (s *sealer) indexInterval(c *interval, earlier []*interval, job protocol.SealJob, bytes int) {
	c.fanOut = s.storeFansOut()
	job.After, job.Through, job.FanOut = c.after, c.through, c.fanOut
	offering, ticket := s.usesOffers(), ""
	e := &hedgedCall{
		nodes: s.workers.readiest(c == c.first), kind: protocol.KindSealJob, hedgeDelay: allow(2*time.Second, 2*bytes),
		backups: func() []transport.Addr {
			if !s.ingest.logsAtRisk() {
				return nil
			}
			return s.workers.readyIndexers()
		},
		request: func() any {
			attempt := job
			attempt.Job, attempt.Seals, attempt.Holders = s.workers.job(c.createdIn), c.inputs(), holdersOf(append(earlier, c))
			attempt.OfferBriefly, attempt.Uploading = s.remoteStore(), s.uploadingDeltas()
			for _, before := range earlier {
				attempt.Earlier = append(attempt.Earlier, before.inputs()...)
			}
			if offering && ticket == "" {
				ticket, attempt.Ticket = attempt.Prefix, attempt.Prefix
			}
			c.prefixes = append(c.prefixes, attempt.Prefix)
			return attempt
		},
		done: func(_, reply any, err error) { s.finishJob(c, reply, err) },
	}
	c.sent, c.hedged = s.now, append(c.hedged, e)
	s.calls.send(e)
	if offering {
		s.calls.awaitOffer(e, protocol.KindDeltaOffer, ticket, func(node transport.Addr, reply any) {
			if sealed := reply.(protocol.Sealed); len(sealed.Damaged) == 0 { // Damage is weighed when the job ends.
				c.sealed, c.uploading, c.offeredBy, c.indexed = &sealed, true, node, s.now
			}
		})
	}
}

// finishJob takes the outcome of an interval's job.
func (s *sealer) finishJob(c *interval, reply any, err error) {
	if err == nil {
		err = s.damage.checkBases(reply.(protocol.Sealed).Damaged)
	}
	if err != nil {
		s.ingest.noteWriteFailure(err)
		s.giveUp(c, "no index node could use the seal files", err)
		return
	}
	switch sealed := reply.(protocol.Sealed); {
	case !c.proposed:
		c.sealed, c.uploading, c.indexed = &sealed, false, s.now
	case sealed.Delta.File == c.sealed.Delta.File:
		c.uploading = false
	default:
		s.calls.eject(c.offeredBy, maxEjectionTime) // Each trial of it costs a view, and the compactions that it commits.
		s.giveUp(c, "the index node that offered the delta did not store it in time", nil)
	}
}

// commitsNeedInterval reports whether compactions are waiting for more seals than are coming.
func (s *sealer) commitsNeedInterval() bool {
	waiting, load := s.compactor.unclaimed()
	coming := len(s.waiting())
	return waiting > 0 && coming < maxCarriers && load >= coming*s.sealBytes()
}
