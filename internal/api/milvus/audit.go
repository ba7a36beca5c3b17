package milvus

import (
	"context"
	"encoding/json"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
)

// dateAction comes before an action waits for its record to be stored, or a drop that a slow store
// had held up would seem newer than a collection that was made meanwhile.
func (c *call) dateAction() {
	if c.server.layer.Audit == nil {
		return
	}
	if age, err := c.server.callers.Date(c, maxCallTime); err == nil { // Otherwise the handler meets the error again.
		c.age = &age
	}
}

// date returns the age of an attempt at a write.
func (s *server) date(ctx context.Context) (sdkretry.Age, error) {
	if c := callOf(ctx); c != nil && c.age != nil {
		age := *c.age
		c.age = nil
		return age, nil
	}
	return s.callers.Date(ctx, maxCallTime)
}

// describeRequest returns a request as JSON or, if it carries an encoded schema or field, just that.
func describeRequest(request any) string {
	var text []byte // It stays empty if the request is malformed, which its handler reports.
	switch r := request.(type) {
	case *milvuspb.CreateCollectionRequest:
		text = describeEncoded(r, r.Schema, new(schemapb.CollectionSchema))
	case *milvuspb.AddCollectionFieldRequest:
		text = describeEncoded(r, r.Schema, new(schemapb.FieldSchema))
	case *milvuspb.CreateCredentialRequest: // These two have passwords.
		text, _ = protojson.Marshal(&milvuspb.CreateCredentialRequest{Username: r.Username})
	case *milvuspb.UpdateCredentialRequest:
		text, _ = protojson.Marshal(&milvuspb.UpdateCredentialRequest{Username: r.Username})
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
