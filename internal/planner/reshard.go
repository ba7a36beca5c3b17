package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
)

// The logs make a reshard's switch themselves. The planner sees to it that no cut spans the switch, so
// that each is of one generation of logs, and it says when the old generation is no longer needed.

// reshardPollEvery is the longest pause between polls of the logs during a reshard, whose end an operator awaits.
const reshardPollEvery = 100 * time.Millisecond

// resharding is what the planner has heard of the latest reshard. A new planner asks the logs again.
type resharding struct {
	generation int           // of the new logs
	switched   hlc.Timestamp // when the last of the old logs closed
	active     bool          // all the new logs acknowledge deletes
}

// logsAfter returns the logs that have the next writes after t. It returns none if they have been
// retired, which shows that a rival has overtaken this planner's view.
func (p *Planner) logsAfter(t hlc.Timestamp) (logs []catalog.ShardID) {
	c, generation := p.collection, p.collection.Generation()
	if t < c.ShardsSince() {
		return nil
	}
	if c.Resharding() && p.resharding.generation == generation+1 && t >= p.resharding.switched {
		generation++
	}
	for position := range c.ShardsOf(generation) {
		logs = append(logs, c.ID.Shard(generation, position))
	}
	return logs
}

// noteReshard learns from the backlogs of one generation. If all its logs have closed, it
// returns when the last did, and otherwise hlc.Max.
func (p *Planner) noteReshard(generation int, backlogs []protocol.Backlog) (end hlc.Timestamp) {
	r := &p.resharding
	if generation == r.generation {
		r.active = !slices.ContainsFunc(backlogs, func(b protocol.Backlog) bool { return !b.Activated })
	}
	for _, b := range backlogs {
		if b.Closed == 0 {
			return hlc.Max
		}
		end = max(end, b.Closed)
	}
	*r = resharding{generation: generation + 1, switched: end}
	return end
}

// Retirement returns the change to the catalog that ends a reshard, once every servable view
// has all the old logs' writes and the new logs need nothing more from them.
func (p *Planner) Retirement() (catalog.Retirement, bool) {
	c, r := p.collection, p.resharding
	due := c.Resharding() && r.generation == c.Generation()+1 && r.active && p.view.Floor >= r.switched
	return catalog.Retirement{Collection: c.ID, Generation: c.Generation(), Until: r.switched}, due
}
