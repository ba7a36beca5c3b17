package checker

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
)

// switchAliases keeps the same rows in two collections that forward their takedowns to each other. It switches an alias between them,
// while every gateway reads through it and takes rows down through it. The rows of each collection have its number, 1 or 2, as their version.
func (r *Recorder) switchAliases(ctx context.Context) {
	m := &moderator{session: r.newSession(), episode: r.newEpisode(Aliases)}
	e, alias := m.episode, m.episode.collection
	m.collection = alias
	names := [...]string{1: alias + "_blue", 2: alias + green}
	for _, name := range names[1:] {
		m.insist(ctx, name, createCollection)
		m.insist(ctx, name, addRevision)
	}
	for number := 1; number <= 2; number++ {
		m.insist(ctx, names[number], func(g *gateway, ctx context.Context) (*commonpb.Status, error) {
			forward := pairs("tidewater.forward_takedowns_to", names[3-number])
			return g.api.AlterCollection(ctx, &milvuspb.AlterCollectionRequest{CollectionName: g.collection, Properties: forward})
		})
	}
	m.insist(ctx, names[1], func(g *gateway, ctx context.Context) (*commonpb.Status, error) {
		return g.api.CreateAlias(ctx, &milvuspb.CreateAliasRequest{CollectionName: g.collection, Alias: alias})
	})
	defer m.callers.Wait()
	doubtful := []int64{neverListed}
	switched := true
	for target := int64(2); sleep(ctx, pace); {
		keys := e.stock.fresh(4 * len(m.gateways))
		inBoth := true
		for number := int64(1); number <= 2; number++ {
			inserted := e.once(ctx, Call{Kind: Insert, Collection: names[number], Gateway: m.anyGateway(), Keys: keys, Version: number})
			inBoth = inBoth && inserted.Outcome == OK
		}
		if !inBoth {
			doubtful = append(doubtful, keys...)
		}
		m.insist(ctx, alias, deleteKeys(doubtful)) // A switch is refused while only one collection has a row.
		m.insist(ctx, names[target], copyByRevision(keys, target))
		for g := range m.gateways {
			level, other := readLevel(m.rand), m.anyGateway()
			m.callers.Go(func() {
				for i, kind := range []Kind{Delete, Ban, Delete} {
					e.overREST(ctx, Call{Kind: kind, Gateway: g, Keys: keys[4*g+i:][:1]})
					e.once(ctx, Call{Kind: Get, Gateway: other, Keys: keys, Level: level})
					e.once(ctx, Call{Kind: Get, Collection: names[2], Gateway: other, Keys: keys, Level: level})
				}
			})
		}
		if !switched { // The target may have had the alias already, so that these were no copies. They would stop the switch back.
			doubtful = append(doubtful, keys...)
		}
		switched = e.switchAlias(ctx, m.anyGateway(), names[target], target).Outcome == OK
		if switched {
			target = 3 - target
		}
	}
}

// green ends the name of the second collection, which is also read by that name.
const green = "_green"

// neverListed is a key for a delete that has no other.
const neverListed = -1

// addRevision adds a field that is 1 in every row.
func addRevision(g *gateway, ctx context.Context) (*commonpb.Status, error) {
	described, err := g.api.DescribeCollection(ctx, &milvuspb.DescribeCollectionRequest{CollectionName: g.collection})
	if err != nil || slices.ContainsFunc(described.GetSchema().GetFields(), func(f *schemapb.FieldSchema) bool { return f.Name == "revision" }) {
		return described.GetStatus(), err
	}
	one := &schemapb.ValueField{Data: &schemapb.ValueField_LongData{LongData: 1}}
	field, err := proto.Marshal(&schemapb.FieldSchema{Name: "revision", DataType: schemapb.DataType_Int64, Nullable: true, DefaultValue: one})
	if err != nil {
		return nil, err
	}
	return g.api.AddCollectionField(ctx, &milvuspb.AddCollectionFieldRequest{CollectionName: g.collection, Schema: field})
}

// copyByRevision writes some rows again as conditional copies, so that a switch lets their versions differ from their originals'.
func copyByRevision(keys []int64, version int64) catalogCall {
	return func(g *gateway, ctx context.Context) (*commonpb.Status, error) {
		api := g.rest
		api.collection = g.collection
		_, body := (&Call{Kind: Insert, Keys: keys, Version: version}).request()
		for _, row := range body["data"].([]object) {
			row["revision"] = 1
		}
		body["writeCondition"] = object{"field": "revision", "op": "gte"}
		reply, err := api.postBody(ctx, "entities/upsert", body)
		return &commonpb.Status{Code: int32(reply.Code)}, err
	}
}

func deleteKeys(keys []int64) catalogCall {
	return func(g *gateway, ctx context.Context) (*commonpb.Status, error) {
		api := g.rest
		api.collection = g.collection
		reply, err := api.post(ctx, &Call{Kind: Delete, Keys: keys})
		return &commonpb.Status{Code: int32(reply.Code)}, err
	}
}

func (e *episode) switchAlias(ctx context.Context, gateway int, to string, number int64) *Call {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c := &Call{Kind: Switch, Gateway: gateway, Version: number}
	return e.timed(c, func() {
		c.fold(e.recorder.gateways[gateway].api.AlterAlias(ctx, &milvuspb.AlterAliasRequest{CollectionName: to, Alias: e.collection}))
	})
}

// checkAliases requires that no read shows a row that was taken down through the alias, and that none through it comes from a collection that it had left.
func checkAliases(calls []*Call) []Violation {
	takenDown := map[int64]time.Duration{}
	switches := []*Call{{Kind: Switch, Version: 1, Outcome: OK}}
	for _, c := range calls {
		if c.Kind == Switch && c.Outcome != Refused {
			switches = append(switches, c)
		}
		if (c.Kind == Delete || c.Kind == Ban) && c.Outcome == OK {
			takenDown[c.Keys[0]] = c.Returned
		}
	}
	var f findings
	for _, c := range calls {
		for _, row := range c.Rows {
			if at, found := takenDown[row.Key]; found && at < c.Sent {
				f.report(Takedowns, c, "returned key %d, whose takedown was acknowledged at %v", row.Key, at)
			}
		}
		if len(c.Rows) > 0 && !strings.HasSuffix(c.Collection, green) && !mayHaveNamed(switches, c.Rows[0].Version, c) {
			f.report(Definitions, c, "was answered from collection %d, which the alias had left", c.Rows[0].Version)
		}
	}
	return f.violations
}

// mayHaveNamed reports whether the alias may have named a collection at some moment of a call.
func mayHaveNamed(switches []*Call, number int64, c *Call) bool {
	var lastSent time.Duration // of the switches that had been acknowledged
	for _, s := range switches {
		if s.Outcome == OK && s.Returned < c.Sent {
			lastSent = s.Sent
		}
	}
	return slices.ContainsFunc(switches, func(s *Call) bool {
		return s.Version == number && s.Sent <= c.Returned && (s.Outcome == Unknown || s.Returned >= lastSent)
	})
}
