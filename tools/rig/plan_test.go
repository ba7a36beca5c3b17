//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/bench"
)

func planOf(t *testing.T, line string) plan {
	t.Helper()
	p, err := parsePlan(strings.Fields(line))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestAPlanHasItsPhasesAndBurstsUpToItsFirstEnd(t *testing.T) {
	p := planOf(t, "60=end 20=phase: 0=phase:a 25=phase:b 26=burst:2,3 30=burst:4,1,deletes 40=end 50=kill")
	if want := []span{{"a", 0, 20 * time.Second}, {"b", 25 * time.Second, 40 * time.Second}}; !slices.Equal(p.phases(), want) {
		t.Errorf("phases %v, want %v", p.phases(), want)
	}
	want := []bench.Burst{{From: 26 * time.Second, To: 29 * time.Second, Calls: "all", Factor: 2}, {From: 30 * time.Second, To: 31 * time.Second, Calls: "deletes", Factor: 4}}
	if !slices.Equal(p.bursts(), want) {
		t.Errorf("bursts %v, want %v", p.bursts(), want)
	}
	if got := planOf(t, "9=end").phases(); !slices.Equal(got, []span{{"all", 0, 9 * time.Second}}) {
		t.Errorf("without phases: %v", got)
	}
}

func TestBadPlansAreRefused(t *testing.T) {
	for _, line := range []string{"", "0=end", "1=kill", "end", "-1=kill 9=end", "1=explode 9=end", "1=store:30,130 9=end", "1=store:130,30,50 9=end",
		"1=pause:soon 9=end", "1=cap:0 9=end", "1=steal:150,0 9=end"} {
		if _, err := parsePlan(strings.Fields(line)); err == nil {
			t.Errorf("%q was accepted", line)
		}
	}
}

func TestEveryScenarioParsesAndYieldsToTheCommandLine(t *testing.T) {
	for _, s := range scenarios {
		o, err := parseOptions([]string{s.name, "--rows", "7", "12=end"})
		if err != nil {
			t.Fatal(s.name, err)
		}
		if length := planOf(t, strings.Join(o.Events, " ")).length(); o.Rows != 7 || length != 12*time.Second || o.byteScale() != 0.1 {
			t.Errorf("%s has %d rows, lasts %v, and has %v of the full load's bytes", s.name, o.Rows, length, o.byteScale())
		}
	}
}
