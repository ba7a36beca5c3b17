package local

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/net/ports"
)

func TestClustersThatHaveNotStartedYetShareNoPort(t *testing.T) {
	owners := map[string]bool{}
	for range 30 {
		var claimed ports.Claims
		defer claimed.Release()
		m, err := plan(Options{Dir: t.TempDir(), Query: 6}, &claimed)
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range m.Nodes {
			m.Gateways = append(m.Gateways, n.Addr)
		}
		for _, addr := range m.Gateways {
			if owners[addr] {
				t.Fatalf("%s was given out twice", addr)
			}
			owners[addr] = true
		}
	}
}
