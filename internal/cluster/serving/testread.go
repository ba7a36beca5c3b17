package serving

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
)

// A test read goes to every query node, and whatever makes one gateway doubt itself, such as overload, may make
// hundreds do so. Their tests would then keep the cluster overloaded. So all gateways together make no more than
// testersAtOnce of them would. See journal/cluster/hundreds-of-gateways.md.
const testersAtOnce = 8

// testRead looks for one key in every region, of each held view in turn until one is served.
func (c *Collection) testRead(ctx context.Context) (err error) {
	defer c.RecoverPanic("a test of an old view", &err)
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for _, v := range c.views() {
		err = c.reader.Test(ctx, v.Routes)
		if !fanout.Retryable(err) {
			break
		}
	}
	return err
}

// testReach is testRead for the checks of isolation. Among many gateways its result may be some seconds old.
func (c *Collection) testReach(ctx context.Context) error {
	return c.lastTest.result(time.Now(), c.host.fanout.Gateways(), func() error { return c.testRead(ctx) })
}

// recentTest keeps the result of a test until it is this gateway's turn to make another.
type recentTest struct {
	mu   sync.Mutex // guards the rest, and is held during a test
	next time.Time
	err  error
}

func (t *recentTest) result(now time.Time, gateways int, test func() error) error {
	if gateways <= testersAtOnce {
		return test()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !now.Before(t.next) {
		t.next, t.err = now.Add(outageCheckEvery*time.Duration(gateways)/testersAtOnce), test()
	}
	return t.err
}
