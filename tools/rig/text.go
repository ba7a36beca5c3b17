//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

func (r *report) String() string {
	var out strings.Builder
	o := r.Options
	fmt.Fprintf(&out, "%s, seed %d: %d shards on %d stream nodes, %d gateways; %.0f queries and %.0f rows of %d dimensions a second\n",
		o.Binary, o.Seed, o.Shards, o.Streams, o.Gateways, o.Rate, o.Inserts, o.Dim)
	for _, p := range r.Phases {
		p.write(&out)
	}
	// The stops of stolen time are many, and are left to the JSON.
	events := slices.DeleteFunc(slices.Clone(r.Events), func(e effect) bool { return e.Kind == "steal" })
	if len(events) > 0 {
		fmt.Fprintf(&out, "\nevents, with the longest calls of the next %v in ms\n", aftermath)
	}
	for _, e := range events {
		fmt.Fprintf(&out, "  %6.1f s  %-35s %s\n", e.At, e.Text, listed(e.Longest, callKinds, "%.0f"))
	}
	out.WriteString("\n")
	for _, c := range r.Conditions {
		fmt.Fprintf(&out, "%-7s %s: %s\n", c.Verdict, c.Name, c.Detail)
	}
	return out.String()
}

func (p *phase) write(out *strings.Builder) {
	fmt.Fprintf(out, "\n%s, %.0f to %.0f s\n  %-8s %7s %7s %7s %7s %7s %7s\n", p.Name, p.From, p.To, "ms", "p50", "p99", "max", "stall", "calls", "failed")
	for _, kind := range callKinds {
		if l, ok := p.Calls[kind]; ok {
			fmt.Fprintf(out, "  %-8s %7.1f %7.1f %7.0f %7.0f %7d %7d\n", kind, l.P50, l.P99, l.Max, l.Stall, l.Count, l.Failed)
		}
	}
	if p.Failure != "" {
		fmt.Fprintf(out, "  first failure  %.200s\n", p.Failure)
	}
	fmt.Fprintf(out, "  frontier       median %.1f s, max %.1f; %d views; inserts slowed for %.1f s\n", p.FrontierMedian, p.FrontierMax, p.Views, p.Limited)
	fmt.Fprintf(out, "  compaction     %.2f a second; debt by thirds %.0f; %d regions, some with one copy for %.1f s\n", p.Commits, p.Debt, p.Regions, p.Lone)
	fmt.Fprintf(out, "  leaders        %d elections, %d moves\n", p.Elections, p.Moves)
	fmt.Fprintf(out, "  store, per s   %s\n", listed(p.Requests, nil, "%.1f"))
	busy := 0.0
	for _, cores := range p.Cores {
		busy += cores
	}
	fmt.Fprintf(out, "  cores          %.1f: %s; the benchmark was up to %.0f ms late\n", busy, listed(p.Cores, nil, "%.2f"), p.Lateness)
	if len(p.SlowStages) > 0 {
		fmt.Fprintf(out, "  slow reads     by longest stage: %s\n", listed(p.SlowStages, nil, "%d"))
	}
	for _, read := range p.Slowest {
		fmt.Fprintf(out, "    %.0f ms at %.2f s, %s on %s:", read.Ms, read.At, read.Level, read.Gateway)
		for _, stage := range read.Stages {
			if stage.Ms >= 1 {
				fmt.Fprintf(out, " %s %.0f", stage.Name, stage.Ms)
			}
		}
		out.WriteString("\n")
	}
}

// listed formats the values of some keys, or of all in alphabetical order.
func listed[V any](values map[string]V, keys []string, format string) string {
	if keys == nil {
		keys = slices.Sorted(maps.Keys(values))
	}
	var items []string
	for _, key := range keys {
		if value, ok := values[key]; ok {
			items = append(items, key+" "+fmt.Sprintf(format, value))
		}
	}
	return strings.Join(items, ", ")
}
