package serving

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestAStatelessGatewayRidesOutARebuildOfEtcd(t *testing.T) {
	small, large := cluster.ReplicaLayout{Embedded: []transport.Addr{"g"}}, cluster.ReplicaLayout{Hosts: []transport.Addr{"s"}}
	gateway, stream := modeChooser{gateway: true}, modeChooser{}
	for _, step := range []struct {
		second          int64
		layout          cluster.ReplicaLayout
		gateway, stream mode
	}{
		{1, small, modeLocal, modeIdle},
		{2, large, modeRemote, modeLocal},
		{3, small, modeRemote, modeLocal},
		{9, large, modeRemote, modeLocal},
		{14, small, modeRemote, modeLocal},
		{25, small, modeLocal, modeIdle},
	} {
		gateway.choose(step.layout, "g", step.second*int64(time.Second))
		stream.choose(step.layout, "s", step.second*int64(time.Second))
		if gateway.mode() != step.gateway || stream.mode() != step.stream {
			t.Errorf("%+v: the modes are %v and %v", step, gateway.mode(), stream.mode())
		}
	}
}
