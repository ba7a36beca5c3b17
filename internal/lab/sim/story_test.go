package sim

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

// TestStories plays each file in testdata on a calm cluster with one shard, two
// gateways, and stream-1 leading. The model checks every step as usual.
//
// A paragraph is commands, one a line, then "----", then what clients must have
// heard meanwhile. Only "run" lets time pass.
//
//	insert|delete GATEWAY KEY [id=N] [expiry=D] [sent=D]   times count from the story's start
//	insert GATEWAY KEY age=D                              the call may have been sent that long ago
//	confirm GATEWAY                                       a delete that matched nothing
//	query GATEWAY LEVEL [bound=D] [token=D]
//	kill|pause|isolate|stop|blind NODE, and undo NODE for its oldest fault
//	cut|mend FROM TO, skew NODE D, backlog BYTES, leader, clock, run D
//	stateless                                             adds stateless-1, whose replicas are the gateways
//	use GATEWAY, search D                                 its replica, and its time between a snapshot and its use
func TestStories(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			s := newStory(t)
			for paragraph := range strings.SplitSeq(string(text), "\n\n") {
				commands, want, _ := strings.Cut(paragraph, "----")
				if got := s.play(commands); got != strings.TrimSpace(want) {
					t.Fatalf("\n%s\nbut got:\n%s", paragraph, got)
				}
			}
		})
	}
}

type story struct {
	*world
	t     *testing.T
	began time.Time
	named map[string]*write
	undo  map[string][]func()
	heard []string
}

func newStory(t *testing.T) *story {
	s := &story{world: newWorld(1, nil), t: t, named: map[string]*write{}, undo: map[string][]func(){}}
	s.build(shape{
		shards: 1, streams: 3, gateways: 2, latency: time.Millisecond, sync: time.Millisecond, maxBacklog: 1 << 20,
		policy: planner.DefaultPolicy,
	})
	s.runFor(time.Second)
	s.began = epoch.Add(s.now)
	return s
}

func (s *story) play(commands string) string {
	s.heard = nil
	for line := range strings.Lines(commands) {
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			s.command(words[0], words[1:], strings.Join(words, " "))
		}
	}
	return strings.Join(s.heard, "\n")
}

var storyFaults = map[string]func(*process) func(){"kill": kill, "pause": pause, "suspend": suspend, "isolate": isolate, "stop": stopCleanly, "blind": blind}

func (s *story) command(verb string, args []string, line string) {
	hear := func(text any) { s.heard = append(s.heard, fmt.Sprintf("%s: %v", line, text)) }
	switch verb {
	case "run":
		s.runFor(s.duration(args[0]))
	case "insert", "delete", "confirm":
		s.node(args[0]).program.(door).write(s.newWrite(verb, args[1:]), func(err error) { hear(verdict(err, "ok")) })
	case "query":
		s.node(args[0]).program.(door).query(s.freshness(args[1], args[2:]), func(a answer, err error) {
			hear(verdict(err, slices.SortedFunc(maps.Keys(a.rows), schema.Key.Compare)))
		})
	case "stateless":
		s.addStateless()
	case "use":
		s.stateless[0].only = s.node(args[0]).program.(*gatewayNode)
	case "search":
		s.stateless[0].searchTime = s.duration(args[0])
	case "undo":
		s.undo[args[0]][0]()
		s.undo[args[0]] = s.undo[args[0]][1:]
	case "cut", "mend":
		s.cuts[link{s.node(args[0]), s.node(args[1])}] = verb == "cut"
	case "skew":
		s.node(args[0]).skew = s.duration(args[1])
	case "backlog":
		for _, n := range s.streams {
			n.replicas[0].MaxBacklog = s.number(args[0])
		}
	case "leader":
		hear(s.leader(0).addr)
	case "clock":
		hear(fmt.Sprint("the log is off by ", s.model.logs[0].newest.Time().Sub(epoch.Add(s.now)).Truncate(time.Second)))
	default:
		s.undo[args[0]] = append(s.undo[args[0]], storyFaults[verb](s.node(args[0])))
	}
}

func verdict(err error, success any) any {
	if err != nil {
		return failure.CodeOf(err)
	}
	return success
}

func (s *story) node(name string) *process {
	return s.processes[slices.IndexFunc(s.processes, func(p *process) bool { return string(p.addr) == name })]
}

func (s *story) newWrite(verb string, args []string) (x *write) {
	id := option(args, "id")
	switch {
	case s.named[id] != nil:
		return s.named[id]
	case verb == "confirm":
		x = s.model.newWrite(nil, nil)
		x.Confirm = true
	case verb == "delete":
		x = s.model.newWrite([]schema.Key{{Int: int64(s.number(args[0]))}}, nil)
	default:
		x = s.model.newWrite(nil, []schema.Key{{Int: int64(s.number(args[0]))}})
	}
	x.Retry = shardclient.Retry{Sent: s.moment(args, "sent"), Expiry: s.moment(args, "expiry")}
	if age := option(args, "age"); age != "" {
		x.Age = s.duration(age)
	}
	if id != "" {
		x.Retry.ID[0], s.named[id] = byte(s.number(id)), x
	}
	return x
}

func (s *story) freshness(level string, args []string) shardclient.Freshness {
	want := shardclient.Freshness{Bound: shardclient.DefaultBound, Token: s.moment(args, "token")}
	want.Level = shardclient.Level(slices.Index([]string{"strong", "session", "bounded", "eventually"}, level))
	if bound := option(args, "bound"); bound != "" {
		want.Bound = s.duration(bound)
	}
	return want
}

func option(args []string, name string) string {
	for _, arg := range args {
		if value, ok := strings.CutPrefix(arg, name+"="); ok {
			return value
		}
	}
	return ""
}

func (s *story) moment(args []string, name string) hlc.Timestamp {
	if value := option(args, name); value != "" {
		return hlc.At(s.began.Add(s.duration(value)))
	}
	return 0
}

func (s *story) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return d
}

func (s *story) number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}
