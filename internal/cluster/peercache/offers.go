package peercache

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// maxOfferCalls bounds the calls that wait for offers. One that is refused only makes its seal wait for the store.
const maxOfferCalls = 256

type earlyKey struct{}

// Early has a Shelf offer a file before the store has it, and then call offered. Whoever
// is told of the file must not rely on it until the Put has succeeded.
func Early(ctx context.Context, offered func()) context.Context {
	return context.WithValue(ctx, earlyKey{}, offered)
}

type lendingKey struct{}

// LendOver has the readers of a file that is put Early take about so long over it, as blob.SpreadOver has its upload.
func LendOver(ctx context.Context, period time.Duration) context.Context {
	return context.WithValue(ctx, lendingKey{}, period)
}

// lendingRate returns the bytes a second at which LendOver has a file read, or 0 if it does not slow that file.
func lendingRate(ctx context.Context, size int) float64 {
	period, _ := ctx.Value(lendingKey{}).(time.Duration)
	return blob.SpreadRate(blob.SpreadOver(ctx, period), size)
}

type holdersKey struct{}

// HeldBy has a Store read some seal files from the stream nodes that offer them.
func HeldBy(ctx context.Context, holders map[string]transport.Addr) context.Context {
	return context.WithValue(ctx, holdersKey{}, holders)
}

// holderOf returns the stream node that HeldBy named for a file, or "".
func holderOf(ctx context.Context, name string) transport.Addr {
	holders, _ := ctx.Value(holdersKey{}).(map[string]transport.Addr)
	return holders[name]
}

// Offers tells the coordinator of the files that a node offers early, with what else it needs to know of each.
type Offers[T any] struct {
	mu       sync.Mutex // guards byTicket
	byTicket map[string]*offer[T]
}

type offer[T any] struct {
	settle  sync.Once
	settled chan struct{} // closed once the fields below are final
	made    bool
	value   T
}

// ServeOffers returns Offers that answer a method's calls.
func ServeOffers[T any](net *transport.Network, method protocol.Method[protocol.AwaitOffer, T]) *Offers[T] {
	o := &Offers[T]{byTicket: map[string]*offer[T]{}}
	method.Serve(net, maxOfferCalls, o.await)
	return o
}

// Make answers whoever waits for a ticket, or does so in the next few seconds.
func (o *Offers[T]) Make(ticket string, value T) {
	made := o.find(ticket)
	made.settle.Do(func() {
		made.made, made.value = true, value
		close(made.settled)
	})
}

func (o *Offers[T]) await(ctx context.Context, ask protocol.AwaitOffer) (value T, err error) {
	awaited := o.find(ask.Ticket)
	select {
	case <-awaited.settled:
	case <-ctx.Done():
		return value, ctx.Err()
	}
	if !awaited.made {
		return value, failure.NotFound.Errorf("nothing has been offered for %s", ask.Ticket)
	}
	return awaited.value, nil
}

// find returns a ticket's offer, which lasts for keepBriefly from when the ticket was first heard of.
func (o *Offers[T]) find(ticket string) *offer[T] {
	o.mu.Lock()
	defer o.mu.Unlock()
	if known := o.byTicket[ticket]; known != nil {
		return known
	}
	fresh := &offer[T]{settled: make(chan struct{})}
	o.byTicket[ticket] = fresh
	time.AfterFunc(keepBriefly, func() {
		fresh.settle.Do(func() { close(fresh.settled) })
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.byTicket, ticket)
	})
	return fresh
}
