//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/bench"
)

const eventUsage = `  phase:NAME                 begins a part of the report; one without a name is left out
  end                        ends the run
  store:LEAST,MOST,MB/S      each request to the store takes so many ms, and then moves at that speed
  cap:MB/S[,WHO]             limits all that each node sends
  delay:MS[,WHO]             delays all that each node sends; there is one figure for all delayed nodes, and 0 ends it
  steal:MS,SECONDS[,WHO]     stops one random stream node for so long, about so often; steal:0,0 ends it
  pause:MS[,WHO]             stops a leader
  kill[:WHO]                 kills a leader
  start                      restarts the nodes that were killed
  move                       moves one lead, as the coordinator would
  limit:SECONDS              starves the store's uploads until inserts have been slowed for so long
  burst:FACTOR,SECONDS[,OF]  multiplies the rate of all calls, or of queries, inserts or deletes
  profile:SECONDS,WHO        saves processor profiles
  trace:SECONDS,WHO          saves execution traces
  sh:COMMAND                 runs a command in the router's namespace, in the --out folder
  WHO is all, a role, a node such as stream-2, a zone such as zone-1, leader or coordinator.
`

// An event is something that the rig does at a time, which counts from the start of the window.
type event struct {
	at      time.Duration
	text    string
	verb    string
	numbers []float64
	word    string // the argument after the numbers
}

// grammar gives each verb's count of numbers, and the word that follows them by default.
var grammar = map[string]struct {
	numbers int
	word    string
}{
	"phase": {}, "end": {}, "start": {}, "move": {}, "sh": {}, "kill": {0, "leader"},
	"store": {3, ""}, "cap": {1, "all"}, "delay": {1, "all"}, "steal": {2, "stream"}, "pause": {1, "leader"},
	"limit": {1, ""}, "burst": {2, "all"}, "profile": {1, "all"}, "trace": {1, "leader"},
}

func seconds(n float64) time.Duration { return time.Duration(n * float64(time.Second)) }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func parseEvent(text string) (event, error) {
	when, what, _ := strings.Cut(text, "=")
	at, err := strconv.ParseFloat(when, 64)
	verb, rest, _ := strings.Cut(what, ":")
	form, known := grammar[verb]
	if err != nil || at < 0 || !known {
		return event{}, fmt.Errorf("%q is not SECONDS=EVENT; --help lists the events", text)
	}
	e := event{at: seconds(at), text: what, verb: verb}
	for range form.numbers {
		var field string
		field, rest, _ = strings.Cut(rest, ",")
		number, err := strconv.ParseFloat(field, 64)
		if err != nil || number < 0 {
			return event{}, fmt.Errorf("%q needs %d numbers, none of them negative", text, form.numbers)
		}
		e.numbers = append(e.numbers, number)
	}
	e.word = cmp.Or(rest, form.word)
	if verb == "store" && e.numbers[0] > e.numbers[1] || verb == "cap" && e.numbers[0] == 0 || verb == "steal" && e.numbers[0] > 0 && e.numbers[1] == 0 {
		return event{}, fmt.Errorf("the numbers of %q make no sense", text)
	}
	return e, nil
}

// A plan is a run's events in order. Its last is the first end, so an end on the command line shortens a scenario.
type plan []event

func parsePlan(texts []string) (p plan, err error) {
	for _, text := range texts {
		e, err := parseEvent(text)
		if err != nil {
			return nil, err
		}
		p = append(p, e)
	}
	slices.SortStableFunc(p, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	end := slices.IndexFunc(p, func(e event) bool { return e.verb == "end" })
	if end < 0 || p[end].at == 0 {
		return nil, errors.New("name a scenario, or give events that include one such as 60=end; --help lists both")
	}
	return p[:end+1], nil
}

func (p plan) length() time.Duration { return p[len(p)-1].at }

func (p plan) bursts() (bursts []bench.Burst) {
	for _, e := range p {
		if e.verb == "burst" {
			bursts = append(bursts, bench.Burst{From: e.at, To: e.at + seconds(e.numbers[1]), Calls: e.word, Factor: e.numbers[0]})
		}
	}
	return bursts
}

// A span is a stretch of the window, which includes its start but not its end.
type span struct {
	name     string
	from, to time.Duration
}

func (s span) has(at time.Duration) bool { return s.from <= at && at < s.to }

// phases returns the named phases, or the whole window if the plan has no phases.
func (p plan) phases() (phases []span) {
	for _, e := range p {
		if e.verb == "phase" {
			if len(phases) > 0 {
				phases[len(phases)-1].to = e.at
			}
			phases = append(phases, span{e.word, e.at, p.length()})
		}
	}
	if phases == nil {
		return []span{{"all", 0, p.length()}}
	}
	return slices.DeleteFunc(phases, func(s span) bool { return s.name == "" || s.from == s.to })
}
