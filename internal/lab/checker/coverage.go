package checker

import (
	"fmt"
	"slices"
	"strings"
)

// coverageGoal is a sort of call that a workload exists to make.
type coverageGoal struct {
	workload Workload
	name     string
	met      func(*Call) bool
}

func succeeded(is func(*Call) bool) func(*Call) bool {
	return func(c *Call) bool { return c.Outcome == OK && is(c) }
}

var coverageGoals = [...]coverageGoal{
	{CatalogChanges, "drops", succeeded(func(c *Call) bool { return c.Definition == Absent })},
	{CatalogChanges, "changes to IP or COSINE", succeeded(func(c *Call) bool { return c.Definition == IP || c.Definition == Cosine })},
	{CatalogChanges, "searches between changes", succeeded(func(c *Call) bool { return c.Kind == Search && len(c.Rows) > 0 })},
	{BulkDeletes, "bulk deletes by key", succeeded(func(c *Call) bool { return c.Kind == Delete && !c.ByFilter })},
	{BulkDeletes, "bulk deletes by filter", succeeded(func(c *Call) bool { return c.Kind == Delete && c.ByFilter })},
	{BulkDeletes, "searches of an emptied collection", succeeded(func(c *Call) bool { return c.Kind == Search && len(c.Rows) == 0 })},
	{Iterators, "later pages of iterators", succeeded(func(c *Call) bool { return c.Level == LaterPage && c.Form == "" })},
	{Iterators, "later pages of search iterators", succeeded(func(c *Call) bool { return c.Form == Iterated && c.Earlier != nil })},
	{Iterators, "later retained pages", succeeded(func(c *Call) bool { return c.Form == Retained && c.Earlier != nil })},
	{Iterators, "pages by offset", succeeded(func(c *Call) bool { return c.Form == Offset })},
	{Iterators, "grouped searches", succeeded(func(c *Call) bool { return c.Form == Grouped })},
	{Iterators, "searches by ID", succeeded(func(c *Call) bool { return c.Form == ByID })},
	{Iterators, "ordered queries", succeeded(func(c *Call) bool { return c.Form == Ordered })},
	{Iterators, "facets", succeeded(func(c *Call) bool { return c.Form == Faceted })},
	{Bans, "writes refused for a ban", (*Call).metBan},
	{Bans, "rows listed again after a lift", succeeded(func(c *Call) bool { return c.Relisting })},
	{InheritedBans, "namesakes with bans", succeeded(func(c *Call) bool { return c.Kind == Define })},
	{InheritedBans, "copies with bans", succeeded(func(c *Call) bool { return c.Kind == Restore })},
	{Edits, "edits of some rows but not all", succeeded(func(c *Call) bool { return len(c.Written) > 0 && len(c.Written) < len(c.Keys) })},
	{Edits, "reads of edited rows", succeeded(func(c *Call) bool { return len(c.Rows) > 0 && c.Rows[0].Edited[0] != 0 })},
	{Aliases, "switches of an alias", succeeded(func(c *Call) bool { return c.Kind == Switch })},
	{Aliases, "takedowns through an alias", succeeded(func(c *Call) bool { return c.Kind == Delete })},
	{Backups, "restores", succeeded(func(c *Call) bool { return c.Kind == Restore })},
	{SDKRetries, "writes resent by pymilvus", func(c *Call) bool { return c.Resent && (c.SDK == PythonClient || c.SDK == PythonORM) }},
	{SDKRetries, "writes resent by Node", func(c *Call) bool { return c.Resent && c.SDK == NodeSDK }},
	{SDKRetries, "writes resent by Go", func(c *Call) bool { return c.Resent && c.SDK == GoSDK }},
	{SDKRetries, "inserts delayed past a takedown", func(c *Call) bool {
		return c.Kind == Insert && c.SDK != "" && !c.Resent && c.Returned-c.Sent > takedownDelay
	}},
	{SDKRetries, "rows listed again after a takedown", succeeded(func(c *Call) bool { return c.Relisting })},
	{ProxiedRetries, "inserts that a proxy held up", func(c *Call) bool { return c.SDK != "" && !c.Resent && c.Returned-c.Sent > takedownDelay }},
	{ProxiedRetries, "writes resent through a proxy", func(c *Call) bool { return c.Resent }},
	{ProxiedRetries, "rows listed again through a proxy", succeeded(func(c *Call) bool { return c.Relisting })},
}

// Coverage counts the calls that the workloads exist to make. A workload whose calls always
// failed would break no promise, and prove nothing.
type Coverage [len(coverageGoals)]int

func coverageOf(h *History) (counts Coverage) {
	for _, e := range append([]*Episode{{Iterators, h.Calls}}, h.Episodes...) {
		for i, goal := range coverageGoals {
			for _, c := range e.Calls {
				if goal.workload == e.Workload && goal.met(c) {
					counts[i]++
				}
			}
		}
	}
	return counts
}

// Missing names the sorts of call that some workloads should have made, and did not.
func (c Coverage) Missing(workloads []Workload) (names []string) {
	for i, goal := range coverageGoals {
		if c[i] == 0 && slices.Contains(workloads, goal.workload) {
			names = append(names, goal.name)
		}
	}
	return names
}

func (c Coverage) String() string {
	var counts []string
	for i, goal := range coverageGoals {
		if c[i] > 0 {
			counts = append(counts, fmt.Sprint(c[i], " ", goal.name))
		}
	}
	return strings.Join(counts, ", ")
}
