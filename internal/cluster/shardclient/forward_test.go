package shardclient

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// The first replica has yet to hear from one of a new collection's shards, and is left before it has refused its copy.
func TestALaterCopyKeepsTheKnownExpiriesAndGainsTheOthers(t *testing.T) {
	f := Forward(0, Write{Parts: make([]schema.Write, 2)}, [16]byte{1})
	first := f.Copy(&Remote{Status: Status{Clocks: []hlc.Timestamp{1, 0}}}, &Suspensions{})
	second := f.Copy(&Remote{Status: Status{Clocks: []hlc.Timestamp{1 << 40, 1 << 40}}}, &Suspensions{})
	if first.Expiries[1] != 0 || second.Expiries[0] != first.Expiries[0] || second.Expiries[1] == 0 {
		t.Errorf("the copies expire at %v and at %v", first.Expiries, second.Expiries)
	}
}
