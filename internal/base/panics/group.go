package panics

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// captured is a panic with the stack of the goroutine on which it began.
type captured struct {
	value any
	stack []byte
}

func (p *captured) Error() string { return fmt.Sprintf("%v\n\n%s", p.value, p.stack) }

func capture(recovered any) *captured {
	if p, ok := recovered.(*captured); ok {
		return p
	}
	return &captured{recovered, debug.Stack()}
}

// Group is an errgroup.Group that passes a goroutine's panic to the caller of Wait, once all
// the goroutines have ended. The owner of the work can then recover from it, which it cannot
// do for another goroutine. The zero value is ready to use, and only its owner may call its methods.
type Group struct {
	group *errgroup.Group // made on first use
	first atomic.Pointer[captured]
}

// WithContext returns a Group, and a context that ends when a goroutine fails or Wait returns.
func WithContext(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{group: group}, ctx
}

func (g *Group) inner() *errgroup.Group {
	if g.group == nil {
		g.group = new(errgroup.Group)
	}
	return g.group
}

// SetLimit bounds the goroutines that run at once.
func (g *Group) SetLimit(n int) { g.inner().SetLimit(n) }

// Go calls f on a new goroutine.
func (g *Group) Go(f func() error) {
	g.inner().Go(func() (err error) {
		defer func() {
			if recovered := recover(); recovered != nil {
				g.first.CompareAndSwap(nil, capture(recovered))
				err = g.first.Load()
			}
		}()
		return f()
	})
}

// Wait waits for all the goroutines. It panics if any did, and otherwise returns the first error.
func (g *Group) Wait() error {
	err := g.inner().Wait()
	if p := g.first.Load(); p != nil {
		panic(p)
	}
	return err
}
