package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

func TestAReportedGapRewindsTheFeedOnce(t *testing.T) {
	f := feed{have: 1}
	rewinds := func(have hlc.Timestamp) bool {
		f.sent = 5
		f.acknowledge(Now{}, have)
		f.closeGap(Now{}, have)
		return f.sent == f.have
	}
	if rewinds(0) {
		t.Error("an outdated report rewound the feed")
	}
	if !rewinds(1) {
		t.Error("the first report did not rewind the feed")
	}
	if rewinds(1) {
		t.Error("a second report of the same gap rewound the feed")
	}
	if !rewinds(2) {
		t.Error("a later gap did not rewind the feed")
	}
}
