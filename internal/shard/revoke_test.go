package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/shardlog"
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
		pending []shardlog.Entry
	}{
		"applied":       {state: replay(t, nil, log)},
		"pending":       {replay(t, nil, log[:2]), []shardlog.Entry{{}, {Data: codec.Marshal(&log[2])}}},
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
