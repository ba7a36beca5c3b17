package main

import (
	"io"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/console"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestBriefStatusFailsUntilSettled(t *testing.T) {
	host := func(name string) console.Node {
		return console.Node{Member: meta.Member{Name: name, Roles: []string{meta.QueryRole}}, State: "alive"}
	}
	for story, upset := range map[string]func(*console.Overview){
		"settled":        func(*console.Overview) {},
		"a new node":     func(o *console.Overview) { o.Nodes = append(o.Nodes, host("c")) },
		"a drain":        func(o *console.Overview) { o.Nodes[1].Drained = true },
		"a death":        func(o *console.Overview) { o.Nodes[1].State = "dead" },
		"no coordinator": func(o *console.Overview) { o.Nodes[0].Vitals = nil },
		"moves":          func(o *console.Overview) { o.Nodes[0].Vitals.Values["coordinator_misplaced_regions:c"] = 1 },
		"one copy":       func(o *console.Overview) { o.Collections[0].Regions[0].Owners = []string{"a"} },
		"a slow copy":    func(o *console.Overview) { o.Collections[0].View = settledLag + 1 },
	} {
		coordinator := console.Node{Vitals: &console.Vitals{Status: protocol.Status{Coordinator: true}, Values: map[string]float64{}}}
		o := console.Overview{Nodes: []console.Node{coordinator, host("a"), host("b")}, Collections: []console.Collection{{Name: "c", Label: "c"}}}
		for range 4 {
			o.Collections[0].Regions = append(o.Collections[0].Regions, console.Region{Rows: 1, Owners: []string{"a", "b"}})
		}
		if upset(&o); (printBrief(io.Discard, o) == nil) != (story == "settled") {
			t.Errorf("%s: %+v", story, spreadOf(o.Nodes, o.Collections[0]))
		}
	}
}
