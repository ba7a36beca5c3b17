package sealed

import (
	"context"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// axesTraining trains the principal axes of a shelf's short codes. That can take a second, which
// the next view must not wait for, so it runs in the background. The methods are for the shelf's writer.
type axesTraining struct {
	trainer rabitq.Trainer
	running atomic.Bool
	// These are of the last training, until it has been waited for.
	group  *panics.Group
	cancel context.CancelFunc
}

// startIfDue starts a training if enough rows have been added. If that changes the axes it calls
// changed, which may be nil.
func (t *axesTraining) startIfDue(changed func()) {
	if t.running.Load() {
		return
	}
	t.stop()
	if !t.trainer.Due() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.group, t.cancel = new(panics.Group), cancel
	t.running.Store(true)
	t.group.Go(func() error {
		defer t.running.Store(false)
		return cpu.Run(cpu.Compaction, func() error {
			if t.trainer.Train(ctx) && changed != nil {
				changed()
			}
			return nil
		})
	})
}

// stop ends any training, waits for it, and passes on its panic if it had one.
func (t *axesTraining) stop() {
	group := t.group
	if group == nil {
		return
	}
	t.group = nil
	t.cancel()
	_ = group.Wait() // A training has no error to return.
}
