package fanout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// simulation runs one call on a fake clock, against nodes that are slow, silent or failing as a seed decides.
type simulation struct {
	machine
	random *rand.Rand
	now    int64
	faulty map[*Peer]bool
	out    []simulatedCall // neither answered nor cancelled
	trace  []string
}

type simulatedCall struct {
	outcome
	peer *Peer
	due  int64
}

func (s *simulation) send(number int, to Assignment) {
	c := simulatedCall{outcome: outcome{number: number}, peer: to.Peer, due: s.now + s.random.Int64N(int64(3*s.Class.HedgeAfter))}
	for _, part := range to.Parts {
		c.reply = append(c.reply, byte(part.ID))
	}
	if s.faulty[to.Peer] {
		c.reply, c.err = nil, []error{failure.NotServed, failure.Unavailable, failure.Overloaded}[s.random.IntN(3)]
		if s.random.IntN(2) == 0 {
			c.due = never
		}
	}
	s.out = append(s.out, c)
	s.trace = append(s.trace, fmt.Sprint(s.now, to.Peer.Addr, c.reply))
}

func (s *simulation) cancel(number int) {
	s.out = slices.DeleteFunc(s.out, func(c simulatedCall) bool { return c.number == number })
}

func (*simulation) awaitStore() {}

// simulate asks about twelve parts, each of which three of six nodes own.
func simulate(seed uint64, faulty int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), now: int64(time.Hour) + int64(seed), faulty: map[*Peer]bool{}}
	s.effects = s
	client := &Client{}
	client.metrics.calls = prometheus.NewCounter(prometheus.CounterOpts{})
	client.metrics.hedges = client.metrics.calls
	client.hedges.earn(s.random.IntN(100))
	peers := client.QueryNodes.Resolve([]transport.Addr{"a", "b", "c", "d", "e", "f"})
	for _, peer := range peers[:faulty] {
		s.faulty[peer] = true
	}
	parts := make([]Part, 12)
	for i := range parts {
		parts[i].ID = view.RegionID(i)
		for _, owner := range s.random.Perm(len(peers))[:3] {
			parts[i].Owners = append(parts[i].Owners, peers[owner])
		}
	}
	assignments, _ := assign(parts, nil, false, s.now)
	s.begin(s.now, &Call{Client: client, Class: []Class{Interactive, Scan}[seed%2]}, assignments, nil)
	for !s.over() {
		next, at := -1, s.deadline()
		for i, c := range s.out {
			if c.due <= at {
				next, at = i, c.due
			}
		}
		s.now = at
		if next < 0 {
			s.tick(s.now)
			continue
		}
		c := s.out[next]
		s.cancel(c.number)
		client.QueryNodes.ended(c.peer, c.err, s.now)
		s.reply(s.now, c.number, c.reply, c.err)
	}
	return s
}

func TestSimulatedCallsAnswerEachPartOnceAndLeaveNothingRunning(t *testing.T) {
	failed := 0
	for seed := range uint64(3000) {
		faulty := int(seed / 2 % 5)
		s := simulate(seed, faulty)
		if len(s.out) > 0 {
			t.Fatalf("seed %d: %d calls were left running", seed, len(s.out))
		}
		if again := simulate(seed, faulty); !slices.Equal(s.trace, again.trace) {
			t.Fatalf("seed %d gave %v, and then %v", seed, s.trace, again.trace)
		}
		if s.err != nil {
			failed++
			if faulty < 3 {
				t.Fatalf("seed %d: every part has a working owner, but the call failed: %v", seed, s.err)
			}
			continue
		}
		answered := slices.Sorted(slices.Values(slices.Concat(s.root.replies...)))
		if !slices.Equal(answered, []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}) {
			t.Fatalf("seed %d: the parts answered were %v", seed, answered)
		}
		answers := func(source Assignment, reply []byte) bool {
			return source.Peer == nil || slices.EqualFunc(source.Parts, reply, func(p Part, id byte) bool { return byte(p.ID) == id })
		}
		if !slices.EqualFunc(s.Sources, s.root.replies, answers) {
			t.Fatalf("seed %d: the replies %v have the sources %v", seed, s.root.replies, s.Sources)
		}
	}
	if failed == 0 {
		t.Error("no call lost every owner of a part")
	}
}
