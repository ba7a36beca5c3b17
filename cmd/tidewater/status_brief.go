package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/api/console"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/node"
)

var errUnsettled = errors.New("the regions have not settled")

// settledLag is how many views the slowest copy may be behind: at any moment some node is late.
const settledLag = 5

// printBrief says in a line how many nodes there are, and how each collection lies on them.
func printBrief(out io.Writer, o console.Overview) (err error) {
	for _, c := range o.Collections {
		s, state := spreadOf(o.Nodes, c), "settled"
		if !s.settled() {
			state, err = "NOT settled", errUnsettled
		}
		fmt.Fprintf(out, "%s %s: %s; %d regions, %d to move, %d with one copy, %d copies on drained or dead nodes; "+
			"rows a query core %d (%s) to %d; view %d, lag %d\n", c.Name, state, headcount(o.Nodes),
			len(c.Regions), s.misplaced, s.lone, s.stranded, s.least, s.emptiest, s.most, c.View, s.lag)
	}
	return err
}

func up(n console.Node) bool { return n.State != "dead" }

func headcount(nodes []console.Node) string {
	var alive, drained int
	byRole := map[string]int{}
	for _, n := range nodes {
		if n.Drained {
			drained++
		}
		if up(n) {
			alive++
			for _, role := range n.Roles {
				byRole[role]++
			}
		}
	}
	var roles []string
	for _, role := range node.AllRoles {
		roles = append(roles, fmt.Sprint(byRole[role], " ", role))
	}
	if n := byRole[meta.TextRole]; n > 0 {
		roles = append(roles, fmt.Sprint(n, " ", meta.TextRole))
	}
	return fmt.Sprintf("%d nodes up (%s), %d dead, %d drained", alive, strings.Join(roles, ", "), len(nodes)-alive, drained)
}

// spread is how a collection's copies lie on the query nodes that are in service.
type spread struct {
	misplaced           int // or -1, if no coordinator has said
	lone, stranded, lag int
	least, most         int // rows for each core, dead ones included
	emptiest            string
	vacant              bool // a node has nothing, though there is enough to go round
}

func (s spread) settled() bool {
	return s.misplaced == 0 && s.lone+s.stranded == 0 && s.lag <= settledLag && !s.vacant
}

func spreadOf(nodes []console.Node, c console.Collection) spread {
	s, rows := spread{misplaced: -1, lag: int(c.View - c.Oldest)}, map[string]int{}
	var hosts []console.Node
	for _, n := range nodes {
		if up(n) && n.Has(meta.QueryRole) && !n.Drained {
			hosts, rows[n.Name] = append(hosts, n), 0
		}
		if n.Vitals != nil && n.Vitals.Coordinator {
			s.misplaced = int(n.Vitals.Values["coordinator_misplaced_regions:"+c.Label])
		}
	}
	for _, r := range c.Regions {
		if len(r.Owners) < min(2, len(hosts)) {
			s.lone++
		}
		for _, owner := range r.Owners {
			if _, serving := rows[owner]; serving {
				rows[owner] += r.Rows + r.Added
			} else {
				s.stranded++
			}
		}
	}
	var loads []int
	for _, n := range hosts {
		loads = append(loads, rows[n.Name]/max(n.Cores, 1))
	}
	if len(loads) > 0 {
		s.least, s.most = slices.Min(loads), slices.Max(loads)
		s.emptiest = hosts[slices.Index(loads, s.least)].Name
		s.vacant = s.least == 0 && len(c.Regions) > len(hosts)
	}
	return s
}
