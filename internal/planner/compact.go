package planner

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// jobsPerIndexer bounds the compactions in progress. A node with fewer
	// cores than this refuses the excess.
	jobsPerIndexer = 4
	// secondLoadWait is how long a compaction's output, once one owner has loaded
	// it, waits for the others. Its inputs serve meanwhile, so it can be patient.
	secondLoadWait = 3 * time.Second
)

// compactions is the state of the rewriting of regions.
type compactions struct {
	all       []*compaction
	states    map[string]protocol.RegionState // by file, as the owners last reported
	wanted    hlc.Timestamp                   // by Upkeep: no region's base may be older
	notBefore time.Time
}

// compaction goes from its job, to the loading of its outputs, to a view. Seals
// carry on meanwhile: the outputs take their deltas like any other region.
type compaction struct {
	born     view.Number
	inputs   []view.Region
	outputs  []view.Region
	finished bool
	loading  int       // owners that have yet to answer
	loaded   time.Time // when the first had
	proposed bool
}

func (s *compactions) inputs() map[view.RegionID]bool {
	busy := map[view.RegionID]bool{}
	for _, c := range s.all {
		for _, r := range c.inputs {
			busy[r.ID] = true
		}
	}
	return busy
}

func (p *Planner) observe(v *view.View, prepared protocol.Prepared) {
	for _, state := range prepared.Regions {
		if r := v.Region(state.ID); r != nil && state.Dead >= p.compactions.states[r.File].Dead {
			p.compactions.states[r.File] = state
		}
	}
}

func (p *Planner) forgetStates() {
	files := p.view.Files()
	maps.DeleteFunc(p.compactions.states, func(file string, _ protocol.RegionState) bool { return !files[file] })
}

// compact starts as many compactions as are worth it and there is room for.
func (p *Planner) compact() {
	s := &p.compactions
	for len(s.all) < jobsPerIndexer*len(p.indexers) && p.due(s.notBefore) {
		inputs := p.chooseInputs()
		if inputs == nil {
			return
		}
		p.beginCompaction(inputs)
	}
}

func (p *Planner) beginCompaction(inputs []view.Region) {
	v, c := p.view, &compaction{born: p.birth(), inputs: inputs}
	p.compactions.all = append(p.compactions.all, c)
	p.send(&errand{
		nodes: p.idlest(), kind: protocol.KindCompactJob,
		patience: allow(10*time.Second, 16*rowsIn(inputs)*p.collection.Schema.Dim),
		request: func() any {
			return protocol.CompactJob{Job: p.job(c.born), Frontier: v.Frontier, Inputs: inputs, Deltas: v.Deltas}
		},
		done: func(_, reply any, err error) {
			if err == nil {
				err = p.loadOutputs(c, reply.(protocol.Compacted))
			}
			if err != nil {
				p.dropCompaction(c, err)
			}
		},
	})
}

func rowsIn(regions []view.Region) (rows int) {
	for _, r := range regions {
		rows += r.Rows
	}
	return rows
}

// loadOutputs places a finished job's outputs, and has their owners load them.
func (p *Planner) loadOutputs(c *compaction, result protocol.Compacted) error {
	if in, out := rowsIn(c.inputs), rowsIn(result.Regions); in != out+result.Dropped {
		return fmt.Errorf("%d rows went in, but %d came out and %d were dropped", in, out, result.Dropped)
	}
	if len(p.healthy()) == 0 {
		return failure.Unavailable.Errorf("there is no query node")
	}
	busy := p.compactions.inputs()
	layout := p.layout(slices.DeleteFunc(slices.Clone(p.view.Regions), func(r view.Region) bool { return busy[r.ID] }))
	shares := map[transport.Addr][]view.Region{}
	for i, r := range result.Regions {
		r.ID = c.inputs[0].ID + view.RegionID(i) // until a view admits it
		r.Owners = layout.Place(p.placeable(r))
		c.outputs = append(c.outputs, r)
		for _, owner := range r.Owners {
			shares[owner] = append(shares[owner], r)
		}
	}
	c.finished, c.loading = true, len(shares)
	for _, owner := range slices.Sorted(maps.Keys(shares)) {
		p.preload(owner, shares[owner], func(err error) {
			if c.loading--; err == nil && c.loaded.IsZero() {
				c.loaded = p.now
			} else if c.loading == 0 && c.loaded.IsZero() {
				p.dropCompaction(c, err)
			}
		})
	}
	return nil
}

func (p *Planner) dropCompaction(c *compaction, err error) {
	s := &p.compactions
	s.all = slices.DeleteFunc(s.all, func(other *compaction) bool { return other == c })
	s.notBefore = p.now.Add(retryPause)
	if !errors.Is(err, failure.Overloaded) {
		p.log.Warn("compaction failed", "region", c.inputs[0].ID, "error", err)
		s.notBefore = p.now.Add(4 * retryPause)
	}
}

func (p *Planner) ready(c *compaction) bool {
	return c.finished && (c.loading == 0 || !c.loaded.IsZero() && p.due(c.loaded.Add(secondLoadWait)))
}

func (p *Planner) compactionReady() bool { return slices.ContainsFunc(p.compactions.all, p.ready) }

func (p *Planner) applyCompactions(next *view.View) {
	for _, c := range p.compactions.all {
		if c.proposed = p.ready(c); c.proposed {
			next.Regions = slices.DeleteFunc(next.Regions, func(r view.Region) bool {
				return slices.ContainsFunc(c.inputs, func(input view.Region) bool { return input.ID == r.ID })
			})
			admit(next, c.outputs)
		}
	}
}
