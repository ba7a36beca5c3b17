package gateway

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
)

// challengeStory plays operations on one request's records, at so many milliseconds.
type challengeStory struct {
	table ChallengeTable
	twins bool
}

func (s *challengeStory) ask(ask protocol.AskChallenge, ms time.Duration) protocol.ChallengeFound {
	return s.table.Answer(ask, time.Unix(1e9, 0).Add(ms*time.Millisecond))
}

func (s *challengeStory) answer(ms time.Duration) {
	put := protocol.Challenge{Answers: 1, Soonest: 10 * time.Millisecond, Deadline: 30 * time.Millisecond, Twins: s.twins}
	s.ask(protocol.AskChallenge{Put: &put}, ms)
}

func (s *challengeStory) arrive(ms time.Duration) protocol.ChallengeFound {
	return s.ask(protocol.AskChallenge{Take: true}, ms)
}

// Two threads resend the same write. The second is answered later, which must not make the first look prompt.
func TestIdenticalRetriesDoNotPassForEachOther(t *testing.T) {
	var s challengeStory
	s.answer(0)
	if s.arrive(1).Found {
		t.Error("an attempt that came before any backoff could have ended was taken for the same call")
	}
	s.answer(15)
	for _, ms := range []time.Duration{31, 46} {
		if call := s.arrive(ms); !call.Found || call.Challenge.New {
			t.Errorf("the retry that returned at %d ms was cleared", ms)
		}
	}
	// Two new calls both pass, though one of them is slow.
	s.answer(100)
	s.answer(101)
	for _, ms := range []time.Duration{111, 150} {
		if !s.arrive(ms).Challenge.New {
			t.Errorf("the new call that returned at %d ms is still suspected", ms)
		}
	}
}

// A retry arrives just when another would if it were new. The other's own return gives it away.
func TestATwinThatPassesForAnotherIsFoundOut(t *testing.T) {
	for _, twinReturns := range []bool{false, true} {
		s := challengeStory{twins: true}
		s.answer(0)
		s.arrive(15)
		if twinReturns {
			s.arrive(31)
			s.answer(32)
		}
		if got := s.ask(protocol.AskChallenge{Pending: true, Ago: 110 * time.Millisecond}, 110).Found; got != twinReturns {
			t.Errorf("with a twin: %v; some call is pending: %v", twinReturns, got)
		}
	}
}

// Another thread's first attempt takes a new call's record. The call itself must still pass, and no third attempt.
func TestARecordThatHasPassedServesOnceMore(t *testing.T) {
	var s challengeStory
	s.answer(0)
	for ms, want := range []bool{true, true, false} {
		if got := s.arrive(time.Duration(11 + ms)).Challenge.New; got != want {
			t.Errorf("attempt %d passes: %v", ms+1, got)
		}
	}
}
