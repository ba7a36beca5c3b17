package sdk_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Bug 490: a stateless gateway is stopped for little longer than a delete takes.
func TestBriefStallsUndoNoDeleteAndStopNoRelisting(t *testing.T) {
	require(t, python, nodeSDK, goSDK)
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, ReadReplica: meta.RemoteReplica})
	stalled := nodes.WithRole(meta.GatewayRole)[0]
	for _, name := range []string{"pymilvus", "node", "go", "go_2_4"} {
		t.Run(name, func(t *testing.T) {
			s := newSeller(t, nodes.Gateways, name, drivers[name])
			for _, longer := range []time.Duration{0, 30 * time.Millisecond, 90 * time.Millisecond} {
				stalled.Pause()
				s.sendHeld("insert", 1)
				s.relay.release(requests)
				s.moderate("delete", `"filter": "id in [1]"`)
				time.Sleep(longer)
				stalled.Signal(syscall.SIGCONT)
				s.result()
				s.expect(s.name, 1, 0, "an insert that stalled until "+longer.String()+" after a delete")
			}
			time.Sleep(overtake + overtake/4) // A call with no send time is under suspicion for 1 s after a long pause.
			for range 3 {
				s.moderate("delete", `"filter": "id in [1]"`)
				s.must("insert", s.name, 1)
				s.expect(s.name, 1, 1, "a relisting")
			}
		})
	}
}
