package protocol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// shareOfFullLoad returns one of 24 query nodes' share of 7,000 regions, and what it says of them.
func shareOfFullLoad() (Prepare, Prepared) {
	ask := Prepare{View: view.View{Collection: 1, Number: 9000, Stamp: 7, Frontier: 1 << 58}}
	prepared := Prepared{Steps: 5, Busy: true, Images: []view.RegionID{3}}
	for id := range view.RegionID(583) {
		ask.Regions = append(ask.Regions, view.Region{
			ID: 20_000 + 12*id, File: view.BaseFile(view.FilePrefix(1, 8000, ^uint64(id)), 0), Base: 1 << 58, Rows: 40_000, Bytes: 21_000_000,
			Added: 9000, AddedBytes: 4_725_000, Lengths: view.Lengths{Usual: 1.2345678, Longest: 2.3456789},
			Sketch: make([]byte, 132), Owners: []transport.Addr{"query-1:7530", "query-2:7530"},
		})
		prepared.Regions = append(prepared.Regions, RegionState{ID: 20_000 + 12*id, Live: 45_000, Dead: 4000, Digest: ^uint32(id), Probes: 1 << 22})
	}
	return ask, prepared
}

// nextDraft adds a seal to a share, and has a region compacted.
func nextDraft(ask Prepare) Prepare {
	fresh := ask.Regions[0]
	fresh.ID, fresh.File = ask.Regions[len(ask.Regions)-1].ID+1, fmt.Sprint("new", ask.Number)
	ask.Regions = append(slices.Clone(ask.Regions[1:]), fresh)
	for i := range ask.Regions {
		ask.Regions[i].Add(9, 9*525)
	}
	ask.Deltas = append(slices.Clone(ask.Deltas), view.Delta{File: fresh.File + ".delta", After: ask.Frontier, Through: ask.Frontier + 1})
	ask.Number, ask.Stamp, ask.Frontier, ask.Uploading = ask.Number+1, ask.Stamp+1, ask.Frontier+1, []string{fresh.File + ".delta"}
	return ask
}

func TestAPrepareIsSentAsItsDifferenceFromTheLast(t *testing.T) {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	ask, prepared := shareOfFullLoad()
	var (
		receiver atomic.Pointer[PrepareReceiver]
		received atomic.Pointer[Prepare]
		refusing atomic.Bool
		bytes    atomic.Int64
	)
	receiver.Store(new(PrepareReceiver))
	PrepareDiffMethod.Serve(net, 1<<4, func(ctx context.Context, diff PrepareDiff) (PreparedDiff, error) {
		body, _ := json.Marshal(diff)
		bytes.Add(int64(len(body)))
		return receiver.Load().Serve(ctx, diff, func(_ context.Context, got Prepare) (Prepared, error) {
			received.Store(&got)
			if refusing.Load() {
				return Prepared{}, failure.NotServed
			}
			return prepared, nil
		})
	})
	var sender, rival PrepareSender
	expect := func(when string, s *PrepareSender, ask Prepare, short bool) {
		t.Helper()
		bytes.Store(0)
		reply, err := s.Call(t.Context(), net, net.Self(), ask)
		if err != nil || !reflect.DeepEqual(reply, prepared) || !reflect.DeepEqual(*received.Load(), ask) {
			t.Fatalf("%s the request or the reply was changed: %v", when, err)
		}
		whole, _ := json.Marshal(ask)
		t.Logf("%s: %d bytes in place of %d", when, bytes.Load(), len(whole))
		if got := 100*bytes.Load() < int64(len(whole)); got != short {
			t.Errorf("%s it sent %d bytes in place of %d", when, bytes.Load(), len(whole))
		}
	}
	expect("at first", &sender, ask, false)
	ask = nextDraft(nextDraft(ask))
	expect("two views later", &sender, ask, true)

	published := ask
	published.Floor, published.Deltas = ask.Deltas[0].Through, ask.Deltas[1:]
	expect("from a rival, with the same stamp", &rival, published, false)
	ask = nextDraft(ask)
	expect("after the rival", &sender, ask, false)

	receiver.Store(new(PrepareReceiver))
	expect("after a restart", &sender, ask, false)

	refusing.Store(true)
	if _, err := sender.Call(t.Context(), net, net.Self(), nextDraft(ask)); !errors.Is(err, failure.NotServed) {
		t.Fatalf("a refusal became %v", err)
	}
	refusing.Store(false)
	expect("after a refusal", &sender, ask, false)
	expect("once more", &sender, ask, true)
}

func TestANodeThatTakesNoDifferencesIsSentTheWholeView(t *testing.T) {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	ask, prepared := shareOfFullLoad()
	PrepareMethod.Serve(net, 1, func(context.Context, Prepare) (Prepared, error) { return prepared, nil })
	if reply, err := new(PrepareSender).Call(t.Context(), net, net.Self(), ask); err != nil || !reflect.DeepEqual(reply, prepared) {
		t.Errorf("it answered for %d regions: %v", len(reply.Regions), err)
	}
}
