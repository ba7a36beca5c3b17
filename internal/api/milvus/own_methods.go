package milvus

import (
	"context"
	"encoding/json"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// ownMethods are the RPCs that Milvus lacks. Each takes the body of a REST request in a BytesValue, and
// returns the data of its reply in a StringResponse. The Go client thus needs only its one connection.
var ownMethods = []string{"Ban", "Unban", "GetBans", "ListBans", "ListChanges", "SetQuota", "GetQuota"}

// overGRPC returns the handler of one of ownMethods.
func overGRPC[Request any](f func(context.Context, Request) (restReply, error)) handler {
	run := takes("", f).run
	return func(ctx context.Context, request []byte) (proto.Message, error) {
		var body wrapperspb.BytesValue
		if err := decode(ctx, request, &body); err != nil {
			return nil, err
		}
		reply, err := run(ctx, body.Value)
		if err != nil {
			return nil, err
		}
		data, err := json.Marshal(reply.Data)
		return &milvuspb.StringResponse{Status: success, Value: string(data)}, err
	}
}
