package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Bug 1120. With two small intervals under way there is no room to plan a third, but the logs go on filling.
func TestASlowSealIsHedgedIfTheLogsBeginToFillWhileItRuns(t *testing.T) {
	for kind, node := range map[transport.Kind]transport.Addr{protocol.KindSeal: "stream-1", protocol.KindSealJob: "index-1"} {
		w := newWorld(t, 1)
		w.fill(500)
		w.delay(kind, node, time.Minute)
		w.insert(500, 501)
		w.until("the slow node is asked", 2*time.Second, func() bool {
			return slices.ContainsFunc(w.flights, func(f *flight) bool { return f.Kind == kind && f.To == node })
		})
		for _, e := range w.planner().calls.hedged {
			e.next = w.now.Add(time.Minute) // as for a seal of hundreds of megabytes
		}
		before := w.view().Frontier
		w.insert(501, 502)
		w.run(2 * stragglerAfter)
		w.expect(w.view().Frontier == before, "the work was done twice, though the logs had room")
		w.expect(!w.planner().sealer.roomForInterval(), "set-up: another interval could be planned")

		w.crowded = true
		w.until("the slow seal is overtaken", 2*time.Second, func() bool { return w.view().Frontier > before })
	}
}
