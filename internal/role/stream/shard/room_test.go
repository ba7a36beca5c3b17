package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestInsertsStayWithinTheRoomReportedAndDeletesNeedNone(t *testing.T) {
	s := newSoloShard(t)
	s.SetRoom(5 << 19)
	s.runFor(time.Second)
	for number := range uint64(3) { // The last fits only until the others show in a report.
		s.submit(1+number, wideRow(1, 1<<20))
	}
	s.submit(4, wideRow(1, 10<<20))
	s.until(func() bool { return len(s.answered) == 4 })
	s.SetRoom(-1)
	s.runFor(time.Second)
	s.submit(5, wideRow(1, 1))
	s.submit(6, oneDelete(1))
	s.until(func() bool { return len(s.answered) == 6 })
	for i, want := range []protocol.Verdict{protocol.Applied, protocol.Applied, protocol.Busy, protocol.DiskFull, protocol.DiskFull, protocol.Applied} {
		if got := s.verdicts[uint64(i+1)]; got != want {
			t.Errorf("write %d got verdict %v, want %v", i+1, got, want)
		}
	}
	if s.Refusing(s.now) != DisksFull {
		t.Error("the refusals are not reported")
	}
	s.SetRoom(maxRoom)
	s.until(func() bool { return s.Refusing(s.now) == NotRefusing })
}
