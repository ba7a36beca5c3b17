package fanout

import (
	"testing"
	"time"
)

func TestTheStragglerIsTheNodeFirstAskedEvenIfItsBackupAnswers(t *testing.T) {
	for takes, want := range map[time.Duration]Straggler{
		2 * usualCall: {Node: "a", Took: 2 * usualCall, Answered: true},
		time.Hour:     {Node: "a", Took: Interactive.HedgeAfter + usualCall, Hedged: true},
	} {
		g := newQuietGateway()
		first := g.stopFirst()
		g.takes = func(p *Peer) time.Duration {
			if p == first.Peer {
				return takes
			}
			return usualCall
		}
		g.ask(t, first, Assignment{g.peers[2], g.parts[2:]})
		if got := g.straggler(g.now); got != want {
			t.Errorf("the straggler was %+v, want %+v", got, want)
		}
	}
}
