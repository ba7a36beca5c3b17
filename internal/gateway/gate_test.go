package gateway

import (
	"testing"
	"time"
)

func word(turn <-chan bool) string {
	select {
	case entered := <-turn:
		return map[bool]string{true: "entered", false: "refused"}[entered]
	default:
		return "waiting"
	}
}

func TestGateServesABurstInOrderAndOverloadNewestFirst(t *testing.T) {
	var g gate
	for range searchesAtOnce {
		if g.join(0) != nil {
			t.Fatal("waited at an open gate")
		}
	}
	first, second, third := g.join(0), g.join(0), g.join(0)
	expect := func(now time.Duration, turn <-chan bool, want string) {
		t.Helper()
		if g.pass(now); word(turn) != want {
			t.Errorf("at %v: want %s", now, want)
		}
	}
	expect(standing/2, first, "entered")
	expect(standing, third, "entered")
	expect(2*gatePatience, second, "refused")
	if g.join(2*gatePatience) != nil {
		t.Error("the last turn was lost")
	}
}
