package milvus

import (
	"runtime"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func (*stub) HasStatelessGateways() bool     { return false }
func (*stub) LatelyUnleased(catalog.ID) bool { return false }

// Bug 490.
func TestAPacedInsertRacesNoDelete(t *testing.T) {
	_, s := newStub(t)
	for range 50 { // Only a gateway that serves reads paces inserts. They are dated ahead, so that it stays one.
		at := time.Now().Add(time.Hour)
		_ = s.limiter.Enter(admission.Read, 0, at)
		s.limiter.Leave(admission.Read, 0, at)
	}
	rows := schema.Rows{Keys: make([]schema.Key, 100), Attrs: make([][]byte, 100), Vectors: make([]float32, runtime.GOMAXPROCS(0)<<18)}
	for _, waits := range []bool{false, true} {
		call, _ := s.beginWrite(t.Context())
		first := call.WorstCase()
		if err := call.pace(t.Context(), &rows, &first); err != nil {
			t.Fatal(err)
		}
		last := call.verified()
		if now := time.Now(); first.Stalled(now) != waits || last.Stalled(now) != waits {
			t.Errorf("an insert that waited (%v) has the guards %+v and %+v", waits, first, last)
		}
	}
}
