package milvus

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A search for one vector gets no goroutine. Its connection's reader admits it, and a worker for each core takes it through
// the same steps as a handler would, together with the others that are ready. If it turns out to be anything
// else, or to need a wait that only a goroutine can make, it moves to one. journal/performance/batched-searches.md has the trials.

const (
	// maxBatchedBytes has room for a vector of 4,096 dimensions.
	maxBatchedBytes = 20 << 10
	// maxBatchedResultBytes keeps the making of a reply well under a millisecond.
	maxBatchedResultBytes = 128 << 10
)

// batchingGateway is a Gateway that can search without blocking.
type batchingGateway interface {
	KnownCollection(name string) *catalog.Collection
	KnownExpiryTime(*catalog.Collection) (time.Time, bool)
	BeginSearch(context.Context, catalog.ID, gateway.Query) gateway.Search
}

var _ batchingGateway = (*gateway.Gateway)(nil)

func (c *call) mustNotWait() bool { return c != nil && c.batched }

func knownCollection(g Gateway, _ context.Context, name string) (*catalog.Collection, error) {
	if def := g.(batchingGateway).KnownCollection(name); def != nil {
		return def, nil
	}
	return nil, ops.ErrMustWait
}

// batchedSearch is the task.Machine of one call.
type batchedSearch struct {
	*endpoint
	call     *grpcCall
	body     []byte
	stage    func(*batchedSearch, *task.Task) task.Status // returns task.Done only once reply or err is set
	admitted time.Time                                    // by the limiter, or zero

	request  milvuspb.SearchRequest
	prepared preparedSearch
	search   gateway.Search // nil unless it is under way

	reply proto.Message
	err   error
}

var batchedSearches = sync.Pool{New: func() any { return new(batchedSearch) }}

// startSearch is for rpcserver.Config.Start.
func (e *endpoint) startSearch(stream *rpcserver.Stream, request []byte) bool {
	_, batches := e.server.gateway.(batchingGateway)
	if !batches || len(request) > maxBatchedBytes || stream.Method() != searchMethod {
		return false
	}
	c := e.beginCall(stream)
	denial := e.checkCaller(c, (*ops.Layer).AdmitAtOnce)
	if denial == ops.ErrMustWait {
		return false
	}
	stream.IgnoreRest()
	b := batchedSearches.Get().(*batchedSearch)
	b.endpoint, b.call, b.body, b.stage, b.err = e, c, request, (*batchedSearch).admit, denial
	e.server.batches.Start(stream.Context(), b)
	return true
}

const searchMethod = "/" + serviceName + "/Search"

// Step implements task.Machine.
func (b *batchedSearch) Step(t *task.Task) task.Status {
	status := b.stepStage(t)
	if status == task.Done {
		b.end()
	}
	return status
}

// stepStage returns task.Done after a panic.
func (b *batchedSearch) stepStage(t *task.Task) task.Status {
	defer b.server.panics.Recover("", b.Name, &b.err)
	return b.stage(b, t)
}

func (b *batchedSearch) end() {
	c := b.call
	if b.search != nil {
		_, _ = b.search.End() // Something has panicked, and that is the error.
	}
	if !b.admitted.IsZero() {
		b.server.limiter.Leave(b.Kind, c.Request.Caller, b.admitted)
	}
	c.stream.Context().WakeAtEnd(nil)
	b.conclude(c, b.body, b.reply, b.err)
	c.release()
	c.stream.Handled()
	*b = batchedSearch{}
	batchedSearches.Put(b)
}

// admit runs on the connection's reader, so a refusal costs no hand-off.
func (b *batchedSearch) admit(t *task.Task) task.Status {
	c := b.call
	if b.err == nil {
		b.err = b.server.limiter.Enter(b.Kind, c.Request.Caller, c.Opened)
	}
	if b.err != nil {
		return task.Done
	}
	b.admitted = c.Opened
	b.err = c.Open(len(b.body))
	if b.err != nil {
		return task.Done
	}
	c.stream.Budgeted()
	c.stream.Context().WakeAtEnd(t)
	b.stage = (*batchedSearch).prepare
	return task.Yielded
}

func (b *batchedSearch) prepare(t *task.Task) task.Status {
	c, p := &b.call.call, &b.prepared
	mark := c.Mark()
	c.batched = true
	plain := b.preparePlain()
	c.batched = false
	if !plain {
		c.Rewind(mark)
		b.stage = (*batchedSearch).runAlone
		return task.Blocking
	}
	b.err = b.server.chargeSearch(c, p)
	if b.err != nil {
		return task.Done
	}
	p.query.Reserve = c.ReserveResult
	c.beginRead(p.out.collection, &p.query)
	b.search, b.stage = b.server.gateway.(batchingGateway).BeginSearch(c, p.out.ID, p.query), (*batchedSearch).read
	return b.read(t)
}

// preparePlain reports whether the call is a valid, small, approximate search for one vector.
func (b *batchedSearch) preparePlain() bool {
	if !hasOnlyPlainFields(b.body) || decodeUnmeasured(b.body, &b.request) != nil {
		return false
	}
	c, p := &b.call.call, &b.prepared
	if c.setTarget(&b.request) != nil || b.server.prepareSearch(c, &b.request, p) != nil || len(p.query.Requests) != 1 {
		return false
	}
	only := &p.query.Requests[0]
	return only.Approximate() && only.Page == nil && !mayRunLong(only) && p.out.size(int64(only.Limit)) <= maxBatchedResultBytes && b.hideRows()
}

// hasOnlyPlainFields reports whether an encoded search is short apart from its vectors,
// and has no template, ranker or other part that could take a worker long to prepare.
func hasOnlyPlainFields(body []byte) bool {
	vectorBytes := 0
	for rest := body; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return false
		}
		switch number {
		case 2, 3, 4, 5, 7, 8, 9, 11, 12, 14, 15: // names, the filter, parameters and consistency
		case 6: // placeholder_group
			vectorBytes = size
		default:
			return false
		}
		rest = rest[size:]
	}
	return len(body)-vectorBytes <= uncheckedBytes
}

// hideRows does for the prepared query what readLive does for any other. It reports false if the time is not known without a wait.
func (b *batchedSearch) hideRows() bool {
	p := &b.prepared
	now, known := b.server.gateway.(batchingGateway).KnownExpiryTime(p.out.Collection)
	if known {
		p.query = limitedTo(p.query, p.out.Visible(now))
	}
	return known
}

func (b *batchedSearch) read(t *task.Task) task.Status {
	if status := b.search.Step(t); status != task.Done {
		return status
	}
	search, p := b.search, &b.prepared
	b.search = nil
	answer, err := search.End()
	b.call.endRead(&answer)
	err = cmp.Or(err, p.out.checkEpoch(&answer))
	switch {
	case err == nil:
		b.reply, b.err = b.server.searchReply(&b.call.call, &b.request, p, answer)
	case errors.Is(err, ops.ErrRedefined) || isDropped(err):
		b.stage = (*batchedSearch).runAlone
		return task.Blocking
	default:
		b.err = err
	}
	return task.Done
}

// runAlone starts the call again, as a handler.
func (b *batchedSearch) runAlone(*task.Task) task.Status {
	b.server.limiter.AwaitTurn(time.Now())
	b.reply, b.err = b.run(&b.call.call, b.body)
	return task.Done
}
