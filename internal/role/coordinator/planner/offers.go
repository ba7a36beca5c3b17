package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A seal's steps overlap their uploads. An index node reads the seal files from the log replicas' memory, and the query
// nodes read the delta from its memory. An offer is only a short cut: each step's call goes on, and is hedged, as it would be without.
//
// Invariant: a view is not put in the store until every call for its intervals has succeeded. The shards' calls also store
// the records of deletes, bans and last writes, which nothing could make again once the logs were trimmed.

// sealOffer is a seal file that a replica serves from its memory.
type sealOffer struct {
	file   string
	holder transport.Addr
}

// AllowOffers says whether every node can offer a seal's files before they are stored.
func (p *Planner) AllowOffers(allowed bool) { p.sealer.offersAllowed = allowed }

// AllowFanOut says whether every node knows protocol.SealJob.FanOut.
func (p *Planner) AllowFanOut(allowed bool) { p.sealer.fanOutAllowed = allowed }

// fanOutBytesPerRow, for each of Policy.SealRows in a Policy.SealAge, is 20 MB/s by default. With their
// remnants, three copies of such deltas take about half of a slow link. See journal/handoff/one-copy-from-the-writer.md.
const fanOutBytesPerRow = 400

// storeFansOut reports whether the query nodes should read new rows from the store. That takes a few more
// requests in turn, but an index node would otherwise send each row three times. Couriers do the same for a large cluster.
func (s *sealer) storeFansOut() bool {
	heavy := s.ingest.writeRate()*s.policy.SealAge.Seconds() >= float64(fanOutBytesPerRow*s.policy.SealRows)
	return heavy && s.fanOutAllowed && s.usesOffers() && s.workers.couriers() == nil
}

// loadable returns the newest view, proposed or published, that the query nodes should load now.
func (s *sealer) loadable() *view.View {
	if s.draft == nil || slices.ContainsFunc(s.intervals, func(c *interval) bool { return c.proposed && c.uploading && c.fanOut }) {
		return s.view
	}
	return s.draft
}

// Uploading returns the deltas of the proposed view that the store may not have yet.
func (p *Planner) Uploading() []string { return p.sealer.uploadingDeltas() }

func (s *sealer) uploadingDeltas() (files []string) {
	for _, c := range s.intervals {
		if c.proposed && c.uploading {
			files = append(files, c.sealed.Delta.File)
		}
	}
	return files
}

// usesOffers reports whether the next step of a seal should offer its file. After a failure it does not, since a draft that waits
// for a failing store holds up the views that would free room there. A bulk load is limited by the store's throughput instead.
func (s *sealer) usesOffers() bool {
	return s.offersAllowed && s.remoteStore() && !s.backoff.failing() && !s.ingest.bulkLoad()
}

// awaitOffer asks the node that has a hedged call's first attempt to say when its file can be read. The wait ends with the call.
func (d *dispatcher) awaitOffer(e *hedgedCall, kind transport.Kind, ticket string, offered func(node transport.Addr, reply any)) {
	node := d.open[e.attempts[0]].to
	call := Call{To: node, Kind: kind, Request: protocol.AwaitOffer{Ticket: ticket}, Timeout: timeoutInHedgeDelays * e.hedgeDelay}
	e.offer = d.call(call, func(reply any, err error) {
		if err == nil {
			offered(node, reply)
		}
	})
}

// readable reports whether an index node could read every shard's seal file.
func (c *interval) readable() bool { return !slices.Contains(c.inputs(), "") }

// inputs returns each shard's seal file: the stored one, or else the offered one, or else "". Any replica's has the same bytes.
func (c *interval) inputs() []string {
	files := slices.Clone(c.seals)
	for i, offer := range c.offers {
		if files[i] == "" {
			files[i] = offer.file
		}
	}
	return files
}

// holdersOf returns the replicas that offer some intervals' seal files, or nil if there are none.
func holdersOf(intervals []*interval) (holders map[string]transport.Addr) {
	for _, c := range intervals {
		for _, offer := range c.offers {
			if offer.file == "" {
				continue
			}
			if holders == nil {
				holders = map[string]transport.Addr{}
			}
			holders[offer.file] = offer.holder
		}
	}
	return holders
}

// awaitsUploads reports whether the proposed view has an interval of which something may not be in the store.
func (s *sealer) awaitsUploads() bool {
	return slices.ContainsFunc(s.intervals, func(c *interval) bool { return c.proposed && (c.uploading || !c.written()) })
}

// giveUp has an interval sealed again, with the rest of its batch, whose other jobs may have routed rows to regions
// whose remnants this one had. If the batch is in the proposed view, the publisher must first withdraw that.
func (s *sealer) giveUp(c *interval, why string, err error) {
	switch {
	case c.proposed:
		s.spoilt = explain(why, err)
	case c.first != nil:
		s.sealAgain(c.first, why, err)
	default:
		s.sealAgain(c, why, err)
	}
}
