package admission

import (
	"context"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Window bounds how many of a call's searches are under way. As a congestion window does, it
// grows by one for each that is cheap, and halves for each that is not. A batch's Claim may narrow it.
type Window struct {
	least, most int
	freed       wait.Signal

	mu            sync.Mutex // guards the fields below
	size, running int
}

// NewWindow returns a window that begins at its least size.
func NewWindow(least, most int) *Window {
	return &Window{least: least, most: most, size: least, freed: wait.NewSignal()}
}

// Each calls f for 0 to n-1, and stops at the first error. The function reports whether its work was cheap.
func (w *Window) Each(ctx context.Context, n int, f func(context.Context, int) (cheap bool, err error)) error {
	claim := claimOf(ctx)
	group, ctx := panics.WithContext(ctx)
	for i := 0; i < n && w.enter(ctx, claim); i++ {
		group.Go(func() (err error) {
			cheap := false
			defer func() { w.leave(cheap) }()
			cheap, err = f(ctx, i)
			return err
		})
	}
	cut := ctx.Err()
	if err := group.Wait(); err != nil {
		return err
	}
	return cut
}

// enter waits for room, and reports false if ctx ends first.
func (w *Window) enter(ctx context.Context, claim *Claim) bool {
	for ctx.Err() == nil {
		if w.tryEnter(claim.width()) {
			return true
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
		}
	}
	return false
}

func (w *Window) tryEnter(width int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running >= min(w.size, width) {
		return false
	}
	w.running++
	return true
}

func (w *Window) leave(cheap bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	if cheap {
		w.size = min(w.size+1, w.most)
	} else {
		w.size = max(w.size/2, w.least)
	}
	w.freed.Raise()
}

// Each calls f for 0 to n-1, a fixed number at once, and stops at the first error.
func Each(ctx context.Context, n, atOnce int, f func(context.Context, int) error) error {
	if n == 1 {
		return f(ctx, 0)
	}
	return NewWindow(atOnce, atOnce).Each(ctx, n, func(ctx context.Context, i int) (bool, error) { return false, f(ctx, i) })
}
