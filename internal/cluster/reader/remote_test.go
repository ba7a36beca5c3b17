package reader

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
)

type remoteReplica struct{ readreplica.Finisher }

func (remoteReplica) Local() *readreplica.Replica { return nil }

// Bug 347: saturated read replicas refused searches only after the query nodes had answered them.
func TestAStatelessGatewayBoundsTheSearchesThatAwaitAReplica(t *testing.T) {
	s := newEarlyShop(t)
	s.replica = remoteReplica{s.replica}
	for s.remoteQueue.TryAcquire() {
	}
	if _, err := s.Answer(t.Context(), s.view, s.afterTakedown(), s.query); !errors.Is(err, admission.ErrTooManySearches) {
		t.Errorf("with every slot taken, a search ended with %v", err)
	}
	s.remoteQueue.Release()
	for range 2 { // The first must give the slot back.
		s.search(t, s.afterTakedown(), false)
	}
}
