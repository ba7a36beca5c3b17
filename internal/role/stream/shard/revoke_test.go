package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// The sample log revokes holder 2's lease at 30.
func TestARevocationIsNeverOverlooked(t *testing.T) {
	log := sampleLog()
	forgetful := replay(t, nil, append(sampleLog(), entry{time: hlc.Timestamp(60).Add(2 * revocationLife)}))
	if forgetful.forgetRevocations(); len(forgetful.revocations) > 0 {
		t.Error("it remembers for ever")
	}
	for name, c := range map[string]struct {
		*state
		pending []raftlog.Entry
	}{
		"applied":       {state: replay(t, nil, log)},
		"pending":       {replay(t, nil, log[:2]), []raftlog.Entry{{}, {Data: codec.Marshal(&log[2])}}},
		"in a snapshot": {state: replay(t, codec.Marshal(replay(t, nil, log).asOf(30, 30)), log[3:])},
		"forgotten":     {state: forgetful},
	} {
		if !c.mayRevoke(&protocol.AskVouch{Holder: 2, Since: 29}, c.pending) {
			t.Errorf("%s: it would vouch for the revoked lease", name)
		}
		if c.mayRevoke(&protocol.AskVouch{Holder: 2, Since: 30}, c.pending) {
			t.Errorf("%s: it would not vouch for the next lease", name)
		}
	}
}
