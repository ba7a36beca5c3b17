package cluster

import (
	"context"
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

type lostStore struct{ blob.Store }

func (lostStore) Get(context.Context, string) ([]byte, error) {
	return nil, errors.New("the store is down")
}

func TestAProxyStoreReadsThroughTheFirstNodeThatCan(t *testing.T) {
	listen := func() *transport.Network {
		network, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { network.Close() })
		return network
	}
	store, ctx := blob.NewMemory(), t.Context()
	if err := store.Put(ctx, "a/b", []byte("hello")); err != nil {
		t.Fatal(err)
	}
	var members []meta.Member
	for _, s := range []blob.Store{lostStore{store}, store} {
		network := listen()
		ServeStore(network, s)
		members = append(members, meta.Member{Addr: network.Self(), Roles: []string{meta.IndexRole}, Alive: true})
	}
	// A node that has lost the store must not make an object seem to be missing.
	lost := NewProxyStore(listen(), func() []meta.Member { return members[:1] })
	if _, err := lost.Get(ctx, "a/b"); err == nil || errors.Is(err, blob.ErrNotFound) {
		t.Errorf("through a node that has lost the store: %v", err)
	}
	proxy := NewProxyStore(listen(), func() []meta.Member { return members })
	for turn := range uint32(len(members)) {
		proxy.turn.Store(turn)
		if data, err := proxy.Get(ctx, "a/b"); string(data) != "hello" || err != nil {
			t.Errorf("got %q, %v", data, err)
		}
	}
	part := make([]byte, 3)
	if err := proxy.ReadAt(ctx, "a/b", part, 1); string(part) != "ell" || err != nil {
		t.Errorf("read %q, %v", part, err)
	}
	if err := proxy.ReadAt(ctx, "a/b", part, 4); err == nil {
		t.Error("read past the end of an object")
	}
	if objects, err := proxy.List(ctx, "a/"); len(objects) != 1 || err != nil {
		t.Errorf("listed %v, %v", objects, err)
	}
	if _, err := proxy.Get(ctx, "a/c"); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a missing object: %v", err)
	}
}
