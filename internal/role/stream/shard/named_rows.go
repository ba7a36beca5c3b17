package shard

import (
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// The names of imported rows would flood the table of calls, so only the durable record and the log have them. See protocol.GuardFlags.Names.

// judgeNames is judgeImport for rows that have names.
func (c *lateCheck) judgeNames(a *protocol.Attempt) protocol.Verdict {
	names, keys, recorded := a.Guard.Names, a.InsertedKeys(), c.coverage(appliedCalls)
	if names.Len() != len(keys) || recorded.Lost > a.Guard.AsOf {
		return protocol.Superseded
	}
	var later []*growing.Change
	known := recorded.Read && len(c.past.Named) == len(keys)
	if known {
		later, _, known = c.leader.changesAfter(recorded.Through, c.entry)
	}
	if !known {
		c.need(appliedCalls, c.leader.newest)
		return protocol.Busy
	}
	added := map[uint64]bool{}
	for _, change := range later {
		for i := range change.Names.Len() {
			added[change.Names.At(i)] = true
		}
	}
	for i, key := range keys {
		if c.past.Named[i] || added[names.At(i)] {
			c.leftOut = append(c.leftOut, key)
		}
	}
	if len(c.leftOut) > 0 && !a.Guard.DryRun {
		return protocol.Superseded
	}
	return protocol.Applied
}
