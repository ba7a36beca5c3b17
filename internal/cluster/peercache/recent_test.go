package peercache

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestAFileIsReadFromItsWriterUntilThatCannotServeIt(t *testing.T) {
	listen := func() *transport.Network {
		net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		return net
	}
	writer, reader, store := listen(), listen(), blob.NewMemory()
	defer reader.Close()
	shelf := NewShelf(store, writer, 250)
	members := func() []meta.Member {
		return []meta.Member{{Addr: writer.Self(), Roles: []string{"index"}, Alive: true}}
	}
	through := NewStore(store, reader, members, nil)

	// The store's copy is then replaced by zeros, to show where a read came from.
	put := func(name string) string {
		if shelf.Put(t.Context(), name, bytes.Repeat([]byte{1}, 100)) != nil ||
			store.Delete(t.Context(), name) != nil || store.Put(t.Context(), name, make([]byte, 100)) != nil {
			t.Fatal("cannot put", name)
		}
		return name
	}
	ctx := t.Context()
	expect := func(name string, fromWriter bool) {
		t.Helper()
		got := make([]byte, 10)
		if err := through.ReadAt(ctx, name, got, 90); err != nil || (got[9] == 1) != fromWriter {
			t.Fatalf("%s: read %v, %v; from its writer should be %v", name, got, err, fromWriter)
		}
	}
	mark := Mark(writer.Self())
	expect(put("plain"), false)
	oldest, older, newest := put("a"+mark), put("b"+mark), put("c"+mark)
	expect(oldest, false)
	expect(older, true)
	if shelf.Put(t.Context(), oldest, bytes.Repeat([]byte{1}, 100)) == nil {
		t.Fatal("the store refused a file, and the shelf did not say so")
	}
	expect(oldest, false)
	if through.ReadAt(t.Context(), older, make([]byte, 11), 90) == nil {
		t.Fatal("read past the end")
	}
	brief := put("e" + BriefMark(writer.Self()))
	expect(brief, false)
	ctx = Fresh(ctx)
	expect(brief, true)
	shelf.Expire(time.Now().Add(2 * keepBriefly))
	expect(brief, false)
	expect(newest, true)
	shelf.Expire(time.Now().Add(2 * keepFor))
	expect(newest, false)
	last := put("d" + mark)
	expect(last, true)
	writer.Close()
	expect(last, false)
}

func TestOnlyTheHeadOfAStoredFileIsReadFromItsWriter(t *testing.T) {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	store, name := blob.NewMemory(), "a"+BriefMark(net.Self())
	// The store that the reader sees has zeros in place of the writer's ones.
	if NewShelf(blob.NewMemory(), net, 4*HeadBytes).Put(t.Context(), name, bytes.Repeat([]byte{1}, 2*HeadBytes)) != nil ||
		store.Put(t.Context(), name, make([]byte, 2*HeadBytes)) != nil {
		t.Fatal("cannot put the file")
	}
	through := NewStore(store, net, func() []meta.Member {
		return []meta.Member{{Addr: net.Self(), Roles: []string{"index"}, Alive: true}}
	}, nil)
	for offset, want := range map[int64]byte{0: 1, HeadBytes - 10: 1, HeadBytes - 9: 0, HeadBytes + 100: 0} {
		got := make([]byte, 10)
		if err := through.ReadAt(FreshHeads(t.Context()), name, got, offset); err != nil || got[0] != want {
			t.Errorf("at %d it read %v, %v, want %d", offset, got, err, want)
		}
	}
}

// heldPuts takes a put only once it is released.
type heldPuts struct {
	blob.Store
	release chan struct{}
}

func (s heldPuts) Put(ctx context.Context, name string, data []byte) error {
	<-s.release
	return s.Store.Put(ctx, name, data)
}

func TestASealFileIsReadFromItsHolderWhileItIsUploaded(t *testing.T) {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	ctx, store := t.Context(), heldPuts{blob.NewMemory(), make(chan struct{})}
	shelf, offers, stored := NewSealShelf(store, net, 100), ServeOffers(net, protocol.SealOfferMethod), make(chan error)
	go func() {
		stored <- shelf.Put(Early(ctx, func() { offers.Make("ticket", struct{}{}) }), "a.seal", []byte{7})
	}()
	if _, err := protocol.SealOfferMethod.Call(ctx, net, net.Self(), protocol.AwaitOffer{Ticket: "ticket"}); err != nil {
		t.Fatal(err)
	}
	through, got := NewStore(store, net, nil, nil), make([]byte, 1)
	held := HeldBy(ctx, map[string]transport.Addr{"a.seal": net.Self()})
	if err := through.ReadAt(held, "a.seal", got, 0); err != nil || got[0] != 7 {
		t.Errorf("read %v: %v", got, err)
	}
	if err := through.ReadAt(ctx, "a.seal", got, 0); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a reader that was told of no holder got %v", err)
	}
	close(store.release)
	if err := <-stored; err != nil {
		t.Fatal(err)
	}
	shelf.Expire(time.Now().Add(keepBriefly))
	if err := through.ReadAt(held, "a.seal", got, 0); err != nil {
		t.Errorf("once the holder has let go: %v", err)
	}
}

func TestASealFileIsReadNoFasterThanItIsLent(t *testing.T) {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	const spread = 300 * time.Millisecond
	data, store := bytes.Repeat([]byte("0123456"), 300_000), blob.NewMemory()
	shelf := NewSealShelf(store, net, len(data))
	if err := shelf.Put(Early(LendOver(t.Context(), spread), func() {}), "a.seal", data); err != nil {
		t.Fatal(err)
	}
	held := HeldBy(t.Context(), map[string]transport.Addr{"a.seal": net.Self()})
	got, began := make([]byte, len(data)), time.Now()
	if err := NewStore(store, net, nil, nil).ReadAt(held, "a.seal", got, 0); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the file was not read whole: %v", err)
	}
	if took := time.Since(began); took < spread*9/10 {
		t.Errorf("a file spread over %v was read in %v", spread, took)
	}
}
