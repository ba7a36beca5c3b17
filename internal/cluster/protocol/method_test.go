package protocol

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func listen(t *testing.T) *transport.Network {
	t.Helper()
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	return net
}

func TestAControlCallFromALaterRelease(t *testing.T) {
	type earlier struct{ Rows int }
	type later struct{ Rows, Hint int }
	net := listen(t)
	Control[earlier, earlier](KindPing).Serve(net, 1, func(_ context.Context, r earlier) (earlier, error) { return earlier{r.Rows + 1}, nil })
	if got, err := Control[later, later](KindPing).Call(t.Context(), net, net.Self(), later{1, 5}); err != nil || got != (later{Rows: 2}) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestABinaryCall(t *testing.T) {
	net := listen(t)
	LocateMethod.Serve(net, 1, func(_ context.Context, m Locate) (Located, error) {
		return Located{Regions: []view.RegionID{view.RegionID(m.Stamp)}}, nil
	})
	done := make(chan struct{})
	LocateMethod.Go(net, net.Self(), Locate{Stamp: 7}, func(got Located, err error) {
		defer close(done)
		if err != nil || !slices.Equal(got.Regions, []view.RegionID{7}) {
			t.Errorf("%+v, %v", got, err)
		}
	})
	<-done
	if _, err := net.Call(t.Context(), net.Self(), transport.Fast, KindLocate, []byte{1}); !errors.Is(err, failure.Invalid) {
		t.Errorf("a malformed request gives %v", err)
	}
}
