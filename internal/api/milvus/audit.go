package milvus

import (
	"context"
	"encoding/json"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// addressOf returns the address of a gRPC caller, and "" for any other.
func addressOf(ctx context.Context) string {
	if from, overGRPC := peer.FromContext(ctx); overGRPC {
		return from.Addr.String()
	}
	return ""
}

// caller describes who is making a call.
func (s *server) caller(ctx context.Context) string {
	if address := addressOf(ctx); address != "" {
		return s.guard.Describe(tokenOf(ctx), address)
	}
	return auth.CallerOf(ctx)
}

// auditedCall is in the context of a call that the audit log records as an action.
type auditedCall struct {
	server *server
	method string
	age    *sdkretry.Age // until date takes it
}

type auditedKey struct{}

// attributed returns run, which serves the RPC of that name, with what the audit log needs in its context. Reads and inserts need nothing.
func attributed[Reply any](s *server, method string, h handler, run func(context.Context, []byte) (Reply, error)) func(context.Context, []byte) (Reply, error) {
	if !h.changes || h.kind == admission.Insert {
		return run
	}
	isAction := need(method, h) == auth.Admin && !h.bulky // A bulky request has keys, and its shards record it.
	return func(ctx context.Context, request []byte) (none Reply, _ error) {
		ctx, err := withReason(auth.WithCaller(ctx, s.caller(ctx)))
		if err != nil {
			return none, err
		}
		if isAction {
			ctx = context.WithValue(ctx, auditedKey{}, &auditedCall{server: s, method: method})
		}
		return run(ctx, request)
	}
}

// recorded returns a handler that is in the audit log if attributed has marked its call.
func recorded[Request, Reply any](f func(context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (reply Reply, err error) {
		c, _ := ctx.Value(auditedKey{}).(*auditedCall)
		if c == nil || c.server.audit == nil {
			return f(ctx, request)
		}
		if age, err := c.server.callers.Date(ctx, maxCallTime); err == nil { // Otherwise the handler meets the error again.
			c.age = &age
		}
		event := audit.Event{Caller: auth.CallerOf(ctx), Action: c.method, Reason: audit.ReasonOf(ctx), Detail: describeRequest(request)}
		if name := collectionNameOf(request); name != "" {
			event.Collection = fullName(ctx, name)
		}
		if r, ok := any(request).(interface{ GetAlias() string }); ok {
			event.Alias = fullName(ctx, r.GetAlias())
		}
		err = c.server.audit.Do(ctx, event, func() error {
			reply, err = f(ctx, request)
			return err
		})
		return reply, err
	}
}

// date returns the age of an attempt at a write. An action is dated before it waits for its record to be stored,
// or a drop that a slow store had held up would seem newer than a collection that was made meanwhile.
func (s *server) date(ctx context.Context) (sdkretry.Age, error) {
	if c, _ := ctx.Value(auditedKey{}).(*auditedCall); c != nil && c.age != nil {
		age := *c.age
		c.age = nil
		return age, nil
	}
	return s.callers.Date(ctx, maxCallTime)
}

func collectionNameOf(request any) string {
	switch r := request.(type) {
	case interface{ GetCollectionName() string }:
		return r.GetCollectionName()
	case *milvuspb.RenameCollectionRequest:
		return r.OldName
	}
	return ""
}

// describeRequest returns a request as JSON or, if it carries an encoded schema or field, just that.
func describeRequest(request any) string {
	var text []byte // It stays empty if the request is malformed, which its handler reports.
	switch r := request.(type) {
	case *milvuspb.CreateCollectionRequest:
		text = describeEncoded(r, r.Schema, new(schemapb.CollectionSchema))
	case *milvuspb.AddCollectionFieldRequest:
		text = describeEncoded(r, r.Schema, new(schemapb.FieldSchema))
	case proto.Message:
		text, _ = protojson.Marshal(r)
	default:
		text, _ = json.Marshal(r)
	}
	return string(text)
}

// maxDescribed keeps the decoding of a schema for the audit log, which is charged to no budget, small.
const maxDescribed = 8 << 10

func describeEncoded(request proto.Message, encoded []byte, inner proto.Message) []byte {
	if len(encoded) <= maxDescribed && proto.Unmarshal(encoded, inner) == nil && len(inner.ProtoReflect().GetUnknown()) < len(encoded) {
		request = inner
	}
	text, _ := protojson.Marshal(request)
	return text
}

// maxAuditOnlyKeys bounds the AuditOnly keys of one write, since such writes are not staged.
const maxAuditOnlyKeys = 1 << 16

// confirmInBatches writes confirm, in as many parts as its AuditOnly keys need.
func confirmInBatches(confirm gateway.Mutation, write func(gateway.Mutation) error) error {
	for keys := confirm.AuditOnly; ; {
		n := gateway.ConditionalBatch(keys[:min(len(keys), maxAuditOnlyKeys)])
		confirm.AuditOnly, keys = keys[:n], keys[n:]
		if err := write(confirm); err != nil || len(keys) == 0 {
			return err
		}
	}
}
