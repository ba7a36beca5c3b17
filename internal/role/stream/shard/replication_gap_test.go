package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

func TestAReportedGapRewindsTheStreamOnce(t *testing.T) {
	f := replication{have: 1}
	rewinds := func(have hlc.Timestamp) bool {
		f.sent = 5
		f.acknowledge(Now{}, have)
		f.closeGap(Now{}, have)
		return f.sent == f.have
	}
	if rewinds(0) {
		t.Error("an outdated report rewound the replication stream")
	}
	if !rewinds(1) {
		t.Error("the first report did not rewind the replication stream")
	}
	if rewinds(1) {
		t.Error("a second report of the same gap rewound the replication stream")
	}
	if !rewinds(2) {
		t.Error("a later gap did not rewind the replication stream")
	}
}

// Bug 347: each stall of a full link queued another copy of the replication stream on it.
func TestAStalledStreamIsResentOnlyIfItIsSmallOrHasAGap(t *testing.T) {
	late := Now{Elapsed: 2 * rewindAfter}
	for size, resent := range map[int]bool{maxBlindResend: true, maxBlindResend + 1: false} {
		f := replication{have: 1, sent: 5, flying: []piece{{1, 5, size}}, flyingSize: size, gapClosed: true}
		f.acknowledge(late, 1)
		if (f.sent == f.have) != resent || f.doubted == resent {
			t.Errorf("with %d bytes in flight, a stall left %+v", size, f)
		}
		f.closeGap(late, 1)
		if f.sent != f.have {
			t.Errorf("with %d bytes in flight, a gap after a stall did not rewind the replication stream", size)
		}
	}
}
