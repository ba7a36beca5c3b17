package fanout

import (
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

type noEffects struct{}

func (noEffects) send(int, Assignment) {}
func (noEffects) cancel(int)           {}
func (noEffects) awaitStore()          {}

// Bug 347: each search that a read replica refused was sent to all the others.
func TestRefusalsByOwnersThatShareTheLoadAreSeldomRepeated(t *testing.T) {
	const searches = 1000
	client := &Client{}
	client.metrics.calls = prometheus.NewCounter(prometheus.CounterOpts{})
	client.metrics.hedges = client.metrics.calls
	parts := []Part{{Owners: client.QueryNodes.Resolve([]transport.Addr{"a", "b", "c"})}}
	sent := 0
	for range searches {
		m := machine{effects: noEffects{}}
		m.begin(1, &Call{Client: client, Class: Interactive, OwnersShareLoad: true}, []Assignment{{Peer: parts[0].Owners[0], Parts: parts}}, nil)
		for number := 0; !m.over(); number++ {
			m.reply(1, number, nil, failure.Overloaded)
			sent++
		}
		if !errors.Is(m.err, failure.Overloaded) {
			t.Fatalf("a search ended with %v", m.err)
		}
	}
	if sent == searches || sent > searches*11/10 {
		t.Errorf("%d searches made %d calls", searches, sent)
	}
}
