package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	writesDecodedAgain = "writes that were decoded again"
	writesFinished     = "writes that were decoded again after some shard had applied them"

	// decodeAgainWithin is how long a gateway goes on decoding one call again.
	decodeAgainWithin = 2 * time.Second
)

// redefine publishes a new definition now and then, and fences every shard with its epoch.
func (l *load) redefine() {
	if l.stopped {
		return
	}
	l.after(l.upTo(time.Second), l.redefine)
	l.published++
	published := l.published
	for shard := range l.shape.shards {
		l.after(l.upTo(100*time.Millisecond), func() { l.fence(shard, published) })
	}
}

// callByDefinition makes writes that say which definition decoded them, which may be an old one.
func (l *load) callByDefinition() {
	if l.stopped {
		return
	}
	l.after(l.upTo(4*l.shape.callEvery), l.callByDefinition)
	deletes, inserts := l.someKeys(), l.someKeys()
	if l.chance(0.5) {
		deletes = nil
	} else {
		inserts = nil
	}
	x := l.model.newWrite(deletes, inserts)
	binary.LittleEndian.PutUint64(x.Retry.Name[:], uint64(x.number+1))
	x.Retry.BeforeEpoch = l.published + catalog.Epoch(l.rand.IntN(2))
	x.open++ // The refusal of one attempt is not yet the call's.
	l.decodeAndWrite(pick(l.world, l.doors...), x)
}

// decodeAndWrite repeats x under its first name and the newest definition, for as long as shards refuse it as redefined.
func (l *load) decodeAndWrite(g door, x *write) {
	g.write(x, func(err error) {
		if !errors.Is(err, shardclient.ErrRedefined) || l.now-x.made > decodeAgainWithin {
			x.open--
			x.refused = x.open == 0
			return
		}
		if l.counts[writesDecodedAgain]++; slices.Max(x.applied) != 0 {
			l.counts[writesFinished]++
		}
		g.node().later(0, func() {
			x.Retry.BeforeEpoch = l.published + 1
			l.decodeAndWrite(g, x)
		})
	})
}

// checkDefinition checks that a shard which is applying x has confirmed no later definition than x's.
func (m *model) checkDefinition(x *write, shard int) {
	if before := x.Retry.BeforeEpoch; before != 0 && m.logs[shard].fenced >= before {
		m.w.fail("write %d was decoded at epoch %d, and shard %d applied it after confirming %d", x.number, before-1, shard, m.logs[shard].fenced)
	}
}
