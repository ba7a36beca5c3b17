package checker

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Promises is a set of promises.
type Promises uint32

// The ten numbered promises, in order, and then the other rules of docs/guarantees.md.
const (
	Durability Promises = 1 << iota
	StrongReads
	BoundsAndSessions
	NoDuplicates
	Majority
	Takedowns
	Snapshots
	Freshness
	Recovery
	OldDisks
	RightRows
	KRows
	Refusals
	Retries
	StaysDown
	Definitions
	FinalBans
	SafeEdits
)

var promiseNames = [...]string{
	"promise 1 (durability)", "promise 2 (strong reads)", "promise 3 (bounds and sessions)", "promise 4 (no duplicates)",
	"promise 5 (no majority, no writes)", "promise 6 (takedowns)", "promise 7 (snapshots)", "promise 8 (freshness)",
	"promise 9 (recovery)", "promise 10 (old disks)",
	"right rows and scores", "k rows", "a refused write never applies", "a retry applies once at most",
	"promise 11 (a takedown stays down)", "the current definition", "promise 15 (a ban is final)",
	"promise 16 (an edit never revives)",
}

func (p Promises) String() string {
	var names []string
	for i, name := range promiseNames {
		if p&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// Violation is one breach of one or more promises.
type Violation struct {
	Broken Promises
	At     time.Duration
	Story  string
}

func (v Violation) String() string { return fmt.Sprintf("BROKEN %v: %s", v.Broken, v.Story) }

// FaultGaps is what one fault cost.
type FaultGaps struct {
	Name string
	Gaps Gaps
}

// Report is the verdict on a history.
type Report struct {
	Violations     []Violation // earliest first
	Outcomes       map[Outcome]int
	Varieties      Varieties
	Coverage       Coverage
	Sought, Missed int // searches for a just-written row, and those that missed it
	Gateways       []string
	Gaps           []Gaps // of each gateway, over the whole run
	Faults         []FaultGaps
	Stalls         []Stall
	Foreign        int // the other parts' writes, which are in no other count
}

// Broken returns every promise that was broken.
func (r *Report) Broken() (all Promises) {
	for _, v := range r.Violations {
		all |= v.Broken
	}
	return all
}

// examples is how many violations of the same promises a report spells out.
const examples = 3

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d calls succeeded, %d were refused and %d have an unknown outcome.\n", r.Outcomes[OK], r.Outcomes[Refused], r.Outcomes[Unknown])
	if r.Foreign > 0 {
		fmt.Fprintf(&b, "They were checked against %d writes of the other parts too.\n", r.Foreign)
	}
	fmt.Fprintf(&b, "%d of %d ordinary searches for a just-written row found it.\n\n", r.Sought-r.Missed, r.Sought)
	b.WriteString(GapHeader("Gateway"))
	for i, gaps := range r.Gaps {
		if gaps != (Gaps{}) { // or another part probed it
			b.WriteString(gaps.Line(r.Gateways[i]))
		}
	}
	shown := map[Promises]int{}
	for _, v := range r.Violations {
		if shown[v.Broken]++; shown[v.Broken] <= examples {
			fmt.Fprintf(&b, "\n%v", v)
		}
	}
	if len(r.Violations) == 0 {
		return b.String() + "\nEvery promise held."
	}
	return b.String() + fmt.Sprintf("\n\n%d violations of: %v", len(r.Violations), r.Broken())
}

// StallTable lists the stalls, or is empty if there were none.
func (r *Report) StallTable() (table string) {
	for _, s := range r.Stalls {
		name := fmt.Sprintf("%s %s, %d bounded failed", s.At.Format("15:04:05.0"), r.Gateways[s.Gateway], s.Gaps[BoundedQueries].Failed)
		table = cmp.Or(table, GapHeader("Stall")) + s.Gaps.Line(name)
	}
	return table
}

// GapHeader starts a Markdown table of longest gaps.
func GapHeader(first string) string {
	return fmt.Sprintf("| %-52s | %8s | %8s | %8s | %8s |\n|%s|%s\n", first, "Strong", "Bounded", "Inserts", "Deletes",
		strings.Repeat("-", 54), strings.Repeat("---------:|", int(services)))
}

// Line returns a line of that table.
func (g Gaps) Line(name string) string {
	line := fmt.Sprintf("| %-52s |", name)
	for _, gap := range g {
		line += fmt.Sprintf(" %6.2f s |", gap.Longest.Seconds())
	}
	return line + "\n"
}
