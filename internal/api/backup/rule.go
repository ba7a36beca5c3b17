package backup

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// holds is the rule of a restore. A row is held if its key has a delete that is not in the backed-up
// collection's own history, and either the backup did not know of that delete, or the row would return to the
// name under which it was deleted. No write overrules such a delete, and no two clocks or logs are compared.
// journal/handoff/restore-rule.md has the reasons.
func (p *Plan) holds(x deletion) bool {
	if x.flags.has(applied|banned) || x.time > p.Until || p.ignores(x.in) {
		return false
	}
	return !x.flags.has(known) || p.returnsTo(x.in)
}

// returnsTo reports whether the restore brings rows from another name or cluster to a name that a collection has had.
func (p *Plan) returnsTo(c collection) bool {
	if p.Collection.Name == p.target && p.Cluster == p.cluster {
		return false
	}
	return c.name == p.target || slices.ContainsFunc(p.sources.byID[c.id.In(c.cluster)], func(s *source) bool {
		if s.superseded && p.Collection.Name == p.target {
			return false // The rows had replaced that collection's under this very name.
		}
		return s.HasHadName(c.name) && s.HasHadName(p.target)
	})
}

// ignores reports whether the operator has named a restored copy, by its name in the record or by one that it has now.
func (p *Plan) ignores(c collection) bool {
	return c.restored && slices.ContainsFunc(p.Ignore, func(name string) bool { return p.isCalled(c, name) })
}

func (p *Plan) isCalled(c collection, name string) bool {
	return c.name == name || slices.ContainsFunc(p.sources.byID[c.id.In(c.cluster)], func(s *source) bool {
		return s.latest.HasHadName(c.name) && (s.latest.Name == name || slices.Contains(s.latest.Aliases, name))
	})
}

// isTakedownSince reports whether a delete was plainly made after the backup, by the backed-up collection's own clients.
// That decides how a held row is reported, and never whether it is held.
func (m *Manifest) isTakedownSince(x deletion) bool {
	return m.hasOwnName(x.in) && (x.time > m.Time || x.in.id > m.Collection.ID)
}

// maxNamed bounds Held.Named.
const maxNamed = 100

// Held describes the rows that a restore leaves out for their deletes.
type Held struct {
	// TakenDown counts those that were deleted since the backup, under its own name.
	TakenDown int64
	// InDoubt counts the others, by the name of a collection that deleted them. An operator should review those.
	InDoubt map[string]int64
	// Named has the keys of the first few that are in doubt.
	Named []schema.Key
	// ForOthers counts those in doubt that were deleted under neither the backup's name nor the target's, each in its own cluster.
	ForOthers int64
}

// Total returns how many rows are held.
func (h *Held) Total() int64 {
	total := h.TakenDown
	for _, rows := range h.InDoubt {
		total += rows
	}
	return total
}

// eachSettled is deleteSet.each, with the flags that the rule gives.
func (p *Plan) eachSettled(visit func(row, []deletion) error) error {
	return p.deletes.each(func(r row, deletions []deletion) error {
		for i, x := range deletions {
			deletions[i].flags |= settled
			if p.holds(x) {
				deletions[i].flags |= held
			}
		}
		return visit(r, deletions)
	})
}

// hold takes a row from eachSettled. It reports whether the row is held, and was not before.
func (p *Plan) hold(r row, deletions []deletion) bool {
	if !anyHas(deletions, held) || p.leftOut.has(r.number) {
		return false
	}
	p.leftOut.add(r.number)
	name, forOthers := "", true
	for _, x := range deletions {
		switch {
		case !x.flags.has(held):
		case p.isTakedownSince(x):
			p.Held.TakenDown++
			return true
		case p.hasOwnName(x.in) || x.in.name == p.target && x.in.cluster == p.cluster:
			name, forOthers = x.in.name, false
		case forOthers:
			name = x.in.name
		}
	}
	p.Held.InDoubt[name]++
	if forOthers {
		p.Held.ForOthers++
	}
	if len(p.Held.Named) < maxNamed {
		p.Held.Named = append(p.Held.Named, r.key)
	}
	return true
}
