package peercache

import (
	"bytes"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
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
