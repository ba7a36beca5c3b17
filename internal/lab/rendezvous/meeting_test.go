package rendezvous

import (
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

func TestACallerWithNoSuchSeatIsRefused(t *testing.T) {
	for _, index := range []int{-1, 0, 2} {
		meet := portstest.Addr(t)
		caller, called := &Meeting{Seat: Seat{index, 2, meet}}, make(chan error, 1)
		go func() { called <- caller.call(t.Context(), tcp) }()
		if _, err := Open(t.Context(), Seat{0, 2, meet}); err == nil || !strings.Contains(err.Error(), "not wanted") {
			t.Errorf("part %d of 2: %v", index, err)
		}
		<-called
		caller.Close()
	}
}
