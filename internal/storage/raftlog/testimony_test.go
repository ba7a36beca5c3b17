package raftlog

import "slices"

// checkTestimony requires every majority that would testify now to know of the last
// entry committed, whatever the storm has done to disks and members.
func (c *cluster) checkTestimony() {
	last, ignorant := c.ledger.at(c.ledger.last()), map[position]int{}
	for _, n := range c.nodes {
		if n.Replica == nil {
			continue
		}
		t, ok := n.Testify()
		holds := slices.ContainsFunc(t.Pending, func(e Entry) bool { return e.Index == last.Index && e.Term == last.Term })
		if !ok || holds || n.applied.index >= last.Index {
			continue
		}
		roster := position{t.Term, t.Index}
		if ignorant[roster]++; 2*ignorant[roster] > t.Voters {
			c.fail("a majority of the roster at %v would testify without entry %d", roster, last.Index)
		}
	}
}
