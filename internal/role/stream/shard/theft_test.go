package shard

import (
	"testing"
	"time"
)

func TestANodeThatHasFledRemembersItsSpells(t *testing.T) {
	var n NodeLoad
	at := func(elapsed time.Duration, stolen int) int { return n.rememberTheft(Now{Elapsed: elapsed}, stolen) }
	if at(1, 70) != 70 || at(2, 3) != 3 {
		t.Error("a spell that moved no lead was remembered")
	}
	n.noteFlight(Now{Elapsed: time.Second})
	if at(spellGap, 3) != lightTheft || at(spellGap, 70) != 70 || at(2*spellGap-1, 3) != lightTheft {
		t.Error("a spell was forgotten too soon")
	}
	if at(2*spellGap, 3) != 3 {
		t.Error("a spell was never forgotten")
	}
}
