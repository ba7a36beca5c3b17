package faults

import (
	"context"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// getsByDirectory breaks the gateways that hold the directory of keys and the query
// nodes that it is learnt from. Gets fall back on asking every region, and would pass
// without it, so it must be seen to answer at every gateway before each fault.
func getsByDirectory(r *run) {
	const named = `tidewater_keyed_reads_total{regions="named"}`
	for _, faults := range [][]fault{
		{kill.to(gateway)}, {pause.to(queryNode)}, {sever("gateway", true).to(gateway)},
		{kill.to(gateway), kill.to(queryNode)}, {pause.to(gateway), emptyDisk.to(queryNode)},
		{sever("query", true).to(gateway), kill.to(coordinator)}, {delay.to(gateway), cutOff.to(queryNode)},
	} {
		for _, g := range r.WithRole("gateway") {
			before := r.metric(named, g)
			r.await(g.Name+" to use the directory", func() bool { return r.metric(named, g) > before })
		}
		faults[0] = during(faults[0], time.Second, func(ctx context.Context, r *run) { _ = r.load.Compact(ctx, 0) }) // it may be cut off
		r.suffer(2*hold, faults...)
	}
	r.note("the gateways now running put %v of %v gets through the directory",
		r.metric(named, r.WithRole("gateway")...), r.metric("tidewater_keyed_reads_total", r.WithRole("gateway")...))
}

// indexed declares an index on the scalar field that the load filters by, and then plays.
func indexed(play func(*run)) func(*run) {
	return func(r *run) {
		api, collection := r.connect(r.Gateways[0])
		r.succeed(api.CreateIndex(r.Context(), &milvuspb.CreateIndexRequest{CollectionName: collection, FieldName: "version"}))
		play(r)
	}
}

// indexedFilters has query nodes index a field as they reload, take over and compact regions.
func indexedFilters(r *run) {
	for _, faults := range [][]fault{
		{kill.to(queryNode)}, {emptyDisk.to(queryNode)}, {cutOff.to(queryNode), kill.to(coordinator)},
		{pause.to(queryNode), kill.to(indexNode)}, {kill.toAll(every("query"))},
	} {
		r.suffer(2*hold, faults...)
	}
}

// gatewayReadiness holds a gateway to what its status tells a load balancer.
func gatewayReadiness(r *run) {
	_, collection := r.connect(r.Gateways[0])
	restart := harm{"restart %s and ask as soon as it is ready", true, func(r *run, n *local.Node) {
		r.kill(n)
		for deadline := time.Now().Add(recoveryTime); !r.revive(n) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		api, _ := r.connect(r.Gateways[slices.Index(r.WithRole("gateway"), n)])
		reply, err := api.Query(r.Context(), &milvuspb.QueryRequest{CollectionName: collection, OutputFields: []string{"count(*)"},
			ConsistencyLevel: commonpb.ConsistencyLevel_Bounded, GuaranteeTimestamp: 2})
		r.succeed(reply.GetStatus(), err)
	}}
	stranded := harm{"split %s from a shard leader, and ask if it is ready", false, func(r *run, n *local.Node) {
		noDetours(r, n)
		r.split(n, leader.victims(r)...)
		if time.Sleep(2 * time.Second); r.ready(n) {
			r.Errorf("BROKEN readiness: %s says that it is ready, 2 s after it lost a leader", n.Name)
		}
	}}
	steady := fault{"create and drop collections", true, every("gateway").victims, func(r *run, all nodes) {
		for end := time.Now().Add(hold); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			if unready := slices.DeleteFunc(slices.Clone(all), r.ready); len(unready) > 0 {
				r.Fatalf("BROKEN readiness: %v stopped being ready", names(unready))
			}
		}
	}}
	for range 3 {
		r.suffer(calm, restart.to(gateway))
		r.suffer(0, stranded.to(gateway))
	}
	r.suffer(0, during(steady, 100*time.Millisecond, passingCollection))
}

// connect opens a new connection that never retries, and finds the recorded collection's name.
func (r *run) connect(address string) (api milvuspb.MilvusServiceClient, collection string) {
	conn, err := grpc.NewClient(address, append(r.admin.DialOptions(), grpc.WithNoProxy(), firstattempt.DialOption())...)
	r.must(err)
	r.Cleanup(func() { r.must(conn.Close()) })
	api = milvuspb.NewMilvusServiceClient(conn)
	reply, err := api.ShowCollections(r.Context(), &milvuspb.ShowCollectionsRequest{})
	r.succeed(reply.GetStatus(), err)
	return api, reply.GetCollectionNames()[0]
}

func (r *run) succeed(status *commonpb.Status, err error) {
	r.Helper()
	if r.must(err); status.GetCode() != 0 {
		r.Fatal(status.GetReason())
	}
}
