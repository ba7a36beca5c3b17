package checker

import (
	"context"
	"sync"
	"time"
)

const (
	// retryPause is the time between one client's stories.
	retryPause = 200 * time.Millisecond
	// takedownDelay is how long an insert is outstanding before its rows are taken down.
	takedownDelay = unmeasuredOvertakingTime + 100*time.Millisecond
	// longRetryDelay outlasts the 10 s for which a gateway counts a connection as new.
	longRetryDelay = 11 * time.Second
	// sweepKeys is how many of the latest keys are read again, to find rows that came back late.
	sweepKeys = 4000
)

// retrier is a stock client, and the other users whose calls come between its attempts.
type retrier struct {
	sdkClient
	episode *episode
}

// retryAsSDKs runs three sorts of client for each SDK. One has its connections broken on purpose,
// and another has its retries held up as well. The others keep to one gateway each, so that they
// have a request in its socket when it is paused.
func (r *Recorder) retryAsSDKs(ctx context.Context) {
	e := r.newEpisode(SDKRetries)
	r.insist(ctx, e.collection, createCollection)
	var clients sync.WaitGroup
	start := func(sdk SDK, home int, retryDelay time.Duration, stories ...func(*retrier, context.Context)) {
		c := &retrier{sdkClient{session: r.newSession(), sdk: sdk, collection: e.collection, retryDelay: retryDelay}, e}
		clients.Go(func() {
			defer c.close()
			for n := 0; sleep(ctx, retryPause); n++ {
				if c.connection != nil && c.connection.index == home || c.connect(ctx, home) {
					stories[n%len(stories)](c, ctx)
				} else {
					c.close()
				}
			}
		})
	}
	for i, sdk := range sdks {
		start(sdk, i%len(r.gateways), 0, (*retrier).loseInsertReply, (*retrier).loseDeleteReply, (*retrier).delayInsert)
		start(sdk, i%len(r.gateways), longRetryDelay, (*retrier).loseInsertReply, (*retrier).loseDeleteReply)
		for g := range r.gateways {
			start(sdk, g, 0, (*retrier).insertPlainly)
		}
	}
	e.sweep(ctx)
	clients.Wait()
}

// sweep reads the latest keys every second, until ctx ends.
func (e *episode) sweep(ctx context.Context) {
	for s := e.recorder.newSession(); sleep(ctx, time.Second); {
		used, _ := e.stock.size()
		e.once(ctx, Call{Kind: Get, Gateway: s.anyGateway(), Level: Strong, From: max(0, used-sweepKeys), To: used + 1})
	}
}

// newInsert returns an insert of one row, or of enough to span the shards.
func (c *retrier) newInsert() Call {
	return Call{Kind: Insert, SDK: c.sdk, Keys: c.episode.stock.fresh(pick(c.rand, 1, 6)), Version: c.episode.stock.newVersion()}
}

// takeDown deletes rows as another user, through a gateway other than the given one if there is any.
func (c *retrier) takeDown(ctx context.Context, keys []int64, avoid int) bool {
	return c.episode.once(ctx, Call{Kind: Delete, Gateway: (avoid + 1) % len(c.gateways), Keys: keys}).Outcome == OK
}

func (c *retrier) readBack(ctx context.Context, keys []int64) {
	c.episode.once(ctx, Call{Kind: Get, Gateway: c.connection.index, Level: Strong, Keys: keys})
}

// loseReply makes a write whose reply the client never gets. The record has that reply, as
// a tap on the wire would. If meanwhile succeeds, the client then finds its connection broken.
func (c *retrier) loseReply(ctx context.Context, write Call, meanwhile func() bool) {
	w, first, again := c.begin(), write, write
	c.episode.timed(&first, func() { w.send(ctx, &first) })
	if first.Outcome == OK && meanwhile() {
		again.Resent = true
		c.episode.timed(&again, func() { w.resend(ctx, &again) })
	}
	c.readBack(ctx, write.Keys)
}

// loseInsertReply has an insert resent after its rows were taken down. Then the same rows
// are inserted on purpose, which must still be possible.
func (c *retrier) loseInsertReply(ctx context.Context) {
	insert := c.newInsert()
	c.loseReply(ctx, insert, func() bool { return c.takeDown(ctx, insert.Keys, c.anyGateway()) })
	if c.rand.IntN(2) == 0 && c.connect(ctx, c.anyGateway()) {
		insert.Relisting = true
		c.episode.timed(&insert, func() { c.begin().send(ctx, &insert) })
		c.readBack(ctx, insert.Keys)
	}
}

// loseDeleteReply has a delete resent after its keys were inserted again.
func (c *retrier) loseDeleteReply(ctx context.Context) {
	e := c.episode
	keys := e.insertFresh(ctx, c.anyGateway(), pick(c.rand, 1, 6)).Keys
	c.loseReply(ctx, Call{Kind: Delete, SDK: c.sdk, Keys: keys, ByFilter: c.rand.IntN(3) == 0}, func() bool {
		return e.once(ctx, Call{Kind: Insert, Gateway: c.anyGateway(), Keys: keys, Version: e.stock.newVersion()}).Outcome == OK
	})
}

// delayInsert holds an insert up in the network while its rows are taken down. The client
// gives the connection up and retries, and after that the first attempt arrives as well.
func (c *retrier) delayInsert(ctx context.Context) {
	insert, stalled := c.newInsert(), c.connection
	c.connection = nil // The gateway's end of it stays open.
	defer stalled.conn.Close()
	c.episode.timed(&insert, func() {
		w, first := c.begin(), insert
		attempt, cancel := w.attemptContext(ctx)
		defer cancel()
		var delivery sync.WaitGroup
		stalled.stall.Lock()
		delivery.Go(func() { stalled.write(attempt, &first) })
		sleep(ctx, takedownDelay)
		c.takeDown(ctx, insert.Keys, stalled.index)
		w.resend(ctx, &insert)
		stalled.stall.Unlock()
		delivery.Wait()
	})
	c.readBack(ctx, insert.Keys)
}

// insertPlainly meets only the faults of the cluster. The rows are taken down once the insert
// returns, or sooner if it is slow, as it is when its gateway has been paused.
func (c *retrier) insertPlainly(ctx context.Context) {
	insert, home := c.newInsert(), c.connection.index
	keys := insert.Keys
	outstanding, returned := context.WithCancel(ctx)
	var takedown sync.WaitGroup
	takedown.Go(func() {
		slow := sleep(outstanding, takedownDelay)
		// A prompt insert is taken down through its own gateway, so that a pause of another does not hold this client up.
		via := home
		if slow {
			via = (home + 1) % len(c.gateways)
		}
		c.episode.once(ctx, Call{Kind: Delete, Gateway: via, Keys: keys})
	})
	c.episode.timed(&insert, func() { c.begin().send(ctx, &insert) })
	returned()
	takedown.Wait()
	c.readBack(ctx, keys)
}
