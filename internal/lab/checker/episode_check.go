package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Definition is what a client can observe of a collection's entry in the catalog.
type Definition string

// The definitions. A collection that can be read is known by its metric.
const (
	Absent   Definition = "absent"
	Released Definition = "released"
	L2       Definition = "L2"
	IP       Definition = "IP"
	Cosine   Definition = "COSINE"
)

// The codes of a Status that docs/compatibility.md lists.
const (
	codeRateLimit = 8
	codeNotFound  = 100
	codeNotLoaded = 101
)

// check judges an episode. Each workload's calls are first put in terms of plain inserts,
// deletes and reads, so that the rules for the main collection can judge the rows.
func (e *Episode) check() []Violation {
	calls := slices.Clone(e.Calls)
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
	switch e.Workload {
	case CatalogChanges:
		return append(checkDefinitions(calls), checkReads(dropsAsDeletes(calls)).violations...)
	case Bans:
		return append(checkBans(calls), checkReads(bansAsDeletes(calls)).violations...)
	case Aliases:
		return checkAliases(calls)
	case Edits:
		return append(checkEdits(calls), checkReads(withoutEdits(calls)).violations...)
	case InheritedBans:
		return checkBans(calls)
	case Backups:
		var violations []Violation
		for _, c := range calls {
			if c.isRead() && c.Outcome == OK {
				violations = append(violations, checkReads(asSeenBy(c, calls)).violations...)
			}
		}
		return alsoPromise11(violations)
	case SDKRetries, ProxiedRetries:
		// A write that is sent again after it has succeeded must change nothing.
		return alsoPromise11(checkReads(slices.DeleteFunc(calls, func(c *Call) bool { return c.Resent })).violations)
	}
	return checkReads(calls).violations
}

func alsoPromise11(violations []Violation) []Violation {
	for i, v := range violations {
		if v.Broken&Takedowns != 0 {
			violations[i].Broken |= StaysDown
		}
	}
	return violations
}

// withoutSnapshot returns a read whose timestamp is not to be compared with those of the
// writes, since some of them went to the logs of another collection.
func withoutSnapshot(read Call) *Call {
	read.Timestamp = 0
	return &read
}

// dropsAsDeletes turns each drop into a takedown of every key. It leaves out searches,
// because the rules for rows know only L2.
func dropsAsDeletes(calls []*Call) (plain []*Call) {
	keys := map[int64]bool{}
	for _, c := range calls {
		for _, key := range c.Keys {
			keys[key] = true
		}
	}
	all := slices.Collect(maps.Keys(keys))
	for _, c := range calls {
		switch {
		case c.Definition == Absent:
			drop := *c
			drop.Kind, drop.Keys = Delete, all
			plain = append(plain, &drop)
		case c.isWrite():
			plain = append(plain, c)
		case c.Kind == Get || c.Kind == Count:
			plain = append(plain, withoutSnapshot(*c))
		}
	}
	return plain
}

// checkDefinitions requires each reply to fit a definition that may have been current during its call.
func checkDefinitions(calls []*Call) []Violation {
	changes := []*Call{{Kind: Define, Definition: Absent, Sent: -2, Returned: -1, Outcome: OK}}
	for _, c := range calls {
		if c.Kind == Define && c.Outcome != Refused {
			changes = append(changes, c)
		}
	}
	var f findings
	for _, c := range calls {
		possible := possibleDefinitions(c, changes)
		if c.Kind == Define || slices.ContainsFunc(possible, c.fits) {
			continue
		}
		broken := Definitions
		if c.Outcome == OK && slices.Equal(possible, []Definition{Absent}) {
			broken |= Takedowns
			if c.isWrite() {
				broken = Definitions | Durability
			}
		}
		f.report(broken, c, "does not fit a collection that was %v: rows %v, error %q", possible, c.Rows, c.Error)
	}
	return f.violations
}

// possibleDefinitions returns the results of the changes that may have applied before a call
// returned, and that were not surely replaced before it was sent.
func possibleDefinitions(c *Call, changes []*Call) (possible []Definition) {
	for _, change := range changes {
		replaces := func(later *Call) bool {
			return change.Outcome == OK && later.Outcome == OK && change.Returned < later.Sent && later.Returned < c.Sent
		}
		if change.Sent <= c.Returned && !slices.ContainsFunc(changes, replaces) {
			possible = append(possible, change.Definition)
		}
	}
	return slices.Compact(possible)
}

// fits reports whether a collection with that definition could have given the call's reply.
func (c *Call) fits(d Definition) bool {
	switch {
	case c.Code == codeNotFound:
		return d == Absent
	case c.Code == codeNotLoaded:
		return d == Released
	case c.Outcome != OK:
		return true
	case c.isWrite():
		return d != Absent
	case d == Absent || d == Released:
		return false
	}
	target := vectorOf(c.Near.Key, c.Near.Version)
	return c.Kind != Search || !slices.ContainsFunc(c.Rows, func(row Row) bool {
		truth := d.score(target, vectorOf(row.Key, row.Version))
		return math.Abs(float64(row.Score)-truth) > c.tolerance()*math.Abs(truth)+1e-4
	})
}

// score compares two vectors by the definition's metric.
func (d Definition) score(a, b vector) float64 {
	var origin vector
	squaredA, squaredB, distance := a.distance(&origin), b.distance(&origin), a.distance(&b)
	product := (squaredA + squaredB - distance) / 2
	switch d {
	case IP:
		return product
	case Cosine:
		return product / math.Sqrt(squaredA*squaredB)
	}
	return distance
}

// asSeenBy returns a read, and the writes of a Backups episode as they bear on the collection
// that it read. Every insert precedes the backup, so every copy owes it. A copy also owes the
// deletes in other collections up to the end of its restore, and must not have later ones.
func asSeenBy(read *Call, calls []*Call) (plain []*Call) {
	owedUntil, possibleUntil := restoreWindow(read, calls)
	for _, c := range calls {
		switch {
		case !c.isWrite():
		case c.Kind == Insert || c.Collection == read.Collection || c.Returned < owedUntil:
			plain = append(plain, c)
		case c.Sent <= possibleUntil && c.Outcome != Refused:
			optional := *c
			optional.Outcome = Unknown
			plain = append(plain, &optional)
		}
	}
	return append(plain, withoutSnapshot(*read))
}

// restoreWindow returns two times between which the restore of a read's collection stopped
// following deletes elsewhere. Both are zero if the collection is not a copy.
func restoreWindow(read *Call, calls []*Call) (earliest, latest time.Duration) {
	i := slices.IndexFunc(calls, func(c *Call) bool { return c.Kind == Restore && c.Collection == read.Collection })
	if i < 0 {
		return 0, 0
	}
	restore := calls[i]
	if restore.Outcome != OK {
		return restore.Sent, never
	}
	earliest = restore.Sent
	for _, c := range calls {
		// The command exits some time after it has finished, so its return proves nothing. A read
		// that finds the copy missing or closed shows that the restore was still under way.
		closed := c.Code == codeNotFound || strings.Contains(c.Error, "being restored")
		if closed && c.Collection == read.Collection && c.Sent < restore.Returned && restore.Returned < read.Sent {
			earliest = max(earliest, c.Sent)
		}
	}
	return earliest, restore.Returned
}
