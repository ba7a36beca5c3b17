package milvus

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// ticket stands for a flush's segment, or a compaction, which clients poll by
// that one number alone. It holds the millisecond of the request and the low bits
// of the collection's ID, so that any gateway can answer and none need remember.
type ticket int64

const ticketIDBits = 21 // which leaves 42 for the time: enough until 2109

func newTicket(id catalog.ID, t hlc.Timestamp) ticket {
	return ticket(t.Time().UnixMilli()<<ticketIDBits | int64(id%(1<<ticketIDBits)))
}

// through returns the last timestamp of the ticket's millisecond.
func (t ticket) through() hlc.Timestamp { return hlc.At(time.UnixMilli(int64(t>>ticketIDBits)+1)) - 1 }

// valid tells a ticket from a region's ID.
func (t ticket) valid() bool { return t > math.MaxUint32 }

// progress asks for a ticket's work, again if need be, and reports how far it has got.
func (s *server) progress(ctx context.Context, t ticket, compact bool) (protocol.UpkeepState, error) {
	for _, c := range slices.Backward(s.gateway.Catalog(ctx).Collections) {
		if t.valid() && (ticket(c.ID)-t)%(1<<ticketIDBits) == 0 && s.layer.Allows(ops.From(ctx), c) {
			_, state, err := s.upkeep(ctx, c.ID, t.through(), compact)
			return state, err
		}
	}
	return protocol.UpkeepState{}, failure.NotFound.Errorf("%d is not a flush or compaction of any collection", t)
}

// upkeep asks for work up to a timestamp, or up to now if that is earlier: a
// client must not be able to make the logs tick into the future.
func (s *server) upkeep(ctx context.Context, id catalog.ID, through hlc.Timestamp, compact bool) (hlc.Timestamp, protocol.UpkeepState, error) {
	now, err := s.gateway.Now(ctx, id)
	if err != nil {
		return 0, protocol.UpkeepState{}, err
	}
	request := protocol.Upkeep{Collection: id, Seal: min(through, now)}
	if compact {
		request.Compact = request.Seal
	}
	state, err := s.gateway.Upkeep(ctx, request)
	return request.Seal, state, err
}

func (s *server) flush(ctx context.Context, r *milvuspb.FlushRequest) (*milvuspb.FlushResponse, error) {
	if len(r.CollectionNames) == 0 {
		return nil, invalid("a flush needs a collection name")
	}
	reply := &milvuspb.FlushResponse{
		Status: success, DbName: r.DbName, CollFlushTs: map[string]uint64{}, CollSealTimes: map[string]int64{},
		CollSegIDs: map[string]*schemapb.LongArray{}, FlushCollSegIDs: map[string]*schemapb.LongArray{},
	}
	for _, name := range r.CollectionNames {
		if reply.CollSegIDs[name] != nil {
			continue
		}
		c, err := s.collection(ctx, name)
		if err != nil {
			return nil, err
		}
		t, _, err := s.upkeep(ctx, c.ID, hlc.Max, false)
		if err != nil {
			return nil, err
		}
		reply.CollFlushTs[name], reply.CollSealTimes[name] = uint64(t), t.Time().Unix()
		reply.CollSegIDs[name] = &schemapb.LongArray{Data: []int64{int64(newTicket(c.ID, t))}}
		reply.FlushCollSegIDs[name] = &schemapb.LongArray{}
	}
	return reply, nil
}

func (s *server) flushState(ctx context.Context, r *milvuspb.GetFlushStateRequest) (*milvuspb.GetFlushStateResponse, error) {
	if r.CollectionName != "" && (r.FlushTs != 0 || len(r.SegmentIDs) == 0) {
		c, err := s.collection(ctx, r.CollectionName)
		if err != nil {
			return nil, err
		}
		_, state, err := s.upkeep(ctx, c.ID, cmp.Or(hlc.Timestamp(r.FlushTs), hlc.Max), false)
		return &milvuspb.GetFlushStateResponse{Status: success, Flushed: state.Sealed}, err
	}
	if len(r.SegmentIDs) == 0 {
		return nil, invalid("give a collection name, or the segment IDs that Flush returned")
	}
	// Each question takes a barrier, and a collection's latest flush includes its earlier ones.
	latest := map[ticket]ticket{}
	for _, id := range r.SegmentIDs {
		if t := ticket(id); t.valid() { // Any other number is a region, which is sealed by definition.
			collection := t % (1 << ticketIDBits)
			latest[collection] = max(latest[collection], t)
		}
	}
	for _, t := range slices.Sorted(maps.Values(latest)) {
		if state, err := s.progress(ctx, t, false); err != nil || !state.Sealed {
			return &milvuspb.GetFlushStateResponse{Status: success}, err
		}
	}
	return &milvuspb.GetFlushStateResponse{Status: success, Flushed: true}, nil
}

// compact drops deleted rows from their files. The coordinator chooses the sizes.
func (s *server) compact(ctx context.Context, r *milvuspb.ManualCompactionRequest) (*milvuspb.ManualCompactionResponse, error) {
	if len(r.SegmentIds) > 0 || r.Channel != "" {
		return nil, unsupported("compacting chosen segments or channels")
	}
	c, err := s.collectionNamedOrNumbered(ctx, r.CollectionName, r.CollectionID)
	if err != nil {
		return nil, err
	}
	t, _, err := s.upkeep(ctx, c.ID, hlc.Max, true)
	return &milvuspb.ManualCompactionResponse{Status: success, CompactionID: int64(newTicket(c.ID, t)), CompactionPlanCount: 1}, err
}

func (s *server) compactionState(ctx context.Context, r *milvuspb.GetCompactionStateRequest) (*milvuspb.GetCompactionStateResponse, error) {
	state, err := s.progress(ctx, ticket(r.CompactionID), true)
	if state.Sealed && state.Compacted {
		return &milvuspb.GetCompactionStateResponse{Status: success, State: commonpb.CompactionState_Completed, CompletedPlanNo: 1}, err
	}
	return &milvuspb.GetCompactionStateResponse{Status: success, State: commonpb.CompactionState_Executing, ExecutingPlanNo: 1}, err
}

// compactionPlans lists no merges, since no record is kept of them.
func (s *server) compactionPlans(ctx context.Context, r *milvuspb.GetCompactionPlansRequest) (*milvuspb.GetCompactionPlansResponse, error) {
	state, err := s.compactionState(ctx, &milvuspb.GetCompactionStateRequest{CompactionID: r.CompactionID})
	return &milvuspb.GetCompactionPlansResponse{Status: success, State: state.State}, err
}

// A region's rows are sorted into cells, which is what Milvus calls level 2.
const regionLevel = commonpb.SegmentLevel_L2

func (s *server) persistentSegments(ctx context.Context, r *milvuspb.GetPersistentSegmentInfoRequest) (*milvuspb.GetPersistentSegmentInfoResponse, error) {
	v, err := s.view(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	infos := convert(v.Regions, func(region view.Region) *milvuspb.PersistentSegmentInfo {
		return &milvuspb.PersistentSegmentInfo{
			SegmentID: int64(region.ID), CollectionID: int64(v.Collection), PartitionID: int64(v.Collection),
			NumRows: int64(region.Rows + region.Added), State: commonpb.SegmentState_Flushed, Level: regionLevel, IsSorted: true,
		}
	})
	return &milvuspb.GetPersistentSegmentInfoResponse{Status: success, Infos: infos}, nil
}

func (s *server) querySegments(ctx context.Context, r *milvuspb.GetQuerySegmentInfoRequest) (*milvuspb.GetQuerySegmentInfoResponse, error) {
	v, err := s.view(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	infos := convert(v.Regions, func(region view.Region) *milvuspb.QuerySegmentInfo {
		return &milvuspb.QuerySegmentInfo{
			SegmentID: int64(region.ID), CollectionID: int64(v.Collection), PartitionID: int64(v.Collection),
			NumRows: int64(region.Rows + region.Added), State: commonpb.SegmentState_Sealed, Level: regionLevel, IsSorted: true,
		}
	})
	return &milvuspb.GetQuerySegmentInfoResponse{Status: success, Infos: infos}, nil
}

func (s *server) view(ctx context.Context, name string) (*view.View, error) {
	c, err := s.collection(ctx, name)
	if err != nil {
		return nil, err
	}
	return s.gateway.View(ctx, c.ID)
}
