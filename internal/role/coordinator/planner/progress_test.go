package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// progressing lets a minute pass, in which every attempt at a seal moves.
func (s *script) progressing() {
	for end := s.now.Add(time.Minute); s.now.Before(end); s.step() {
		s.now = s.now.Add(s.calls(protocol.KindSeal)[0].AskEvery)
		for _, c := range s.calls(protocol.KindSeal) {
			s.expect(c.Attempt == c.Request.(protocol.Seal).File, "the node could not be asked about its progress")
			s.Progressed(s.now, c.ID)
		}
	}
}

func TestASealIsHedgedOnlyOnceItStopsMoving(t *testing.T) {
	s := sealing(t)
	shards := len(s.calls(protocol.KindSeal))
	s.progressing()
	s.expect(len(s.calls(protocol.KindSeal)) == shards, "a moving seal was hedged")
	s.now = s.now.Add(3 * time.Second)
	s.step()
	s.expect(len(s.calls(protocol.KindSeal)) == 2*shards, "a seal that has stopped was not hedged")
}

func TestAMovingSealIsTriedOnOneMoreNodeWhenTheLogsAreFilling(t *testing.T) {
	s := sealing(t)
	shards := len(s.calls(protocol.KindSeal))
	s.sealer.ingest.crowded = true
	s.progressing()
	attempts := len(s.calls(protocol.KindSeal))
	s.expect(attempts > shards && attempts <= 2*shards, "the number of attempts is wrong")
}
