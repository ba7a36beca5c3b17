package milvus

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// SDKs build rows from a cached schema. Told of a mismatch, they describe the collection and restart
// the call, which then shows neither its age nor its earlier attempts.

// mayHaveDroppedFields reports whether rows that were made for another schema may lack values that their caller gave.
func mayHaveDroppedFields(ctx context.Context, r putRequest) bool {
	return sdkretry.Has(ctx, sdkretry.DropsUnknownFields) || r.GetSchemaTimestamp() == 0
}

// askToRestart returns mismatch once an identified call has passed the guard that its restart would escape.
// onlyOnce says that a repeat would do harm even if the keys have not changed, as that of an append would.
func (s *server) askToRestart(ctx context.Context, c *collection, call *writeCall, keys []schema.Key, onlyOnce bool, mismatch error) error {
	err := call.submit(ctx, func(retry shardclient.Retry) error {
		err := s.gateway.CheckInsert(ctx, c.ID, keys, retry)
		if err == nil && onlyOnce {
			retry.Unkeyed = true
			err = s.gateway.CheckInsert(ctx, c.ID, keys, retry)
		}
		return s.explainDrop(ctx, c, err)
	})
	if err == nil && !call.Unkeyed && call.SDK == sdkretry.Node {
		s.restarts.Expect(&call.Age, hashKeys(c, keys))
	}
	if err == nil && call.passed && call.SDK.BacksOff() {
		sent, _ := call.firstSent()
		s.passes.put(call.passKey(c, keys), pass{sent, time.Now()})
	}
	return cmp.Or(err, mismatch)
}

// passLife is how long an SDK may take to describe a collection and restart a call.
const passLife = 2 * time.Second

// A pass says that a call was shown to be new, and then asked to restart. The
// restart inherits the backoff that the challenge has lengthened, so it could not show that again.
type (
	pass    struct{ firstSent, given time.Time }
	passKey struct{ client, keys uint64 }
)

func (c *writeCall) passKey(in *collection, keys []schema.Key) passKey {
	if c.Unkeyed { // Its restart is given other keys.
		return passKey{c.Client.Key, hashKeys(in, nil) + uint64(len(keys))}
	}
	return passKey{c.Client.Key, hashKeys(in, keys)}
}

type passTable struct {
	mu     sync.Mutex // guards passes
	passes bounded.Map[passKey, pass]
}

func (t *passTable) put(key passKey, p pass) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.passes.Put(key, p)
}

// take uses up a pass, and returns when its call was first sent.
func (t *passTable) take(key passKey) (firstSent time.Time, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, ok := t.passes.Get(key)
	if !ok || time.Since(p.given) > passLife {
		return time.Time{}, false
	}
	t.passes.Put(key, pass{})
	return p.firstSent, true
}

// dateRestart makes a call as old as the one that it restarts, if any. The call must end with a call of done.
func (s *server) dateRestart(c *collection, call *writeCall, keys []schema.Key) (done func(error)) {
	if call.SDK.BacksOff() && c.Epoch != 0 {
		if sent, ok := s.passes.take(call.passKey(c, keys)); ok {
			call.passed, call.challenge = true, protocol.Challenge{New: true, Elapsed: call.Arrived.Sub(sent)}
		}
	}
	if call.Unkeyed || call.SDK != sdkretry.Node {
		return func(error) {}
	}
	hash := hashKeys(c, keys)
	s.restarts.Date(&call.Age, hash)
	return func(err error) {
		if !errors.Is(err, errResend) {
			s.restarts.Forget(&call.Age, hash)
		}
	}
}
