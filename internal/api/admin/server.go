// Package admin is what an operator's commands say to a node's status port, and
// how the node answers: draining, recovering shards, and moving whole collections in and out.
//
// Invariant: rows come in through the log, like any write, and go out from one
// published view, so at one timestamp.
package admin

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/parcelbright/tidewater/internal/api/feed"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The routes lie under root, and each begins with the version.
const (
	root    = "/admin/"
	version = "v1"
)

// maxRequest has room for a batch of rows that ends with the largest one that a client can write, 64 MiB, in base64.
const maxRequest = 128 << 20

// Server answers on one node.
type Server struct {
	cluster.Node
	ClusterID string
	Gateway   *gateway.Gateway // or nil
	Layer     ops.Layer
	Replicas  func() int // how many log replicas are here; nil without the stream role
	// EtcdMembers lists the embedded etcd's members. It is nil with an external etcd.
	EtcdMembers []string

	// ChangeFeed returns a feed.Page, whose rows only the public API can spell. It is nil without a Gateway.
	ChangeFeed func(ctx context.Context, name string, r feed.Request) (any, error)

	history catalog.History
}

// A reply is a stream of chunks. One holds its answer as JSON, and any others
// hold data. The last has End set, so a broken stream is never taken as whole.
type chunk struct {
	Answer bool
	Data   []byte
	Done   float64 // the share of the whole that has now been sent
	End    bool
	Code   failure.Code
	Err    string
	// Waiting says which request to the store keeps failing. Such a chunk has nothing else.
	Waiting string
}

type reply struct{ out *gob.Encoder }

func (r reply) answer(v any) error {
	data, err := json.Marshal(v)
	return errors.Join(err, r.out.Encode(chunk{Answer: true, Data: data}))
}

func (r reply) data(data []byte, done float64) error {
	return r.out.Encode(chunk{Data: data, Done: done})
}

// Handler returns the routes under /admin/.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	handle := func(method, name string, serve http.HandlerFunc) {
		mux.Handle(method+" "+root+version+"/"+name, s.Layer.Require(ops.CommandOp(name), serve))
	}
	route := func(name string, here bool, serve func(context.Context, *json.Decoder, reply) error) {
		handle(http.MethodPost, name, func(w http.ResponseWriter, r *http.Request) {
			stream := &replyStream{w: w}
			defer stream.end()
			out, err := reply{gob.NewEncoder(stream)}, failure.NotServed.Errorf("%s is not a gateway", s.Name)
			if here {
				err = s.checkCaller(name, r)
			}
			if err == nil {
				body := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest))
				err = s.run(contextOf(name, r, out, stream), body, func(ctx context.Context, body *json.Decoder) error { return serve(ctx, body, out) })
			}
			end := chunk{End: true}
			if err != nil {
				end.Code, end.Err = failure.CodeOf(err), err.Error()
			}
			_ = out.out.Encode(end) // fails only if the asker has gone
		})
	}
	route("cluster-version", true, decoded(s.clusterVersion))
	route("horizon", true, decoded(s.horizon))
	route("audit-retention", true, decoded(s.auditRetention))
	route("drain", true, decoded(s.drain))
	route("recover", true, decoded(s.recoverShards))
	route("recover-etcd", true, decoded(s.recoverEtcd))
	route("holdings", true, decoded(s.holdings))
	route("describe", s.Gateway != nil, decoded(s.describe))
	route("create", s.Gateway != nil, decoded(s.create))
	route("clock", s.Gateway != nil, decoded(s.readClock))
	route("write", s.Gateway != nil, decoded(s.write))
	route("insert", s.Gateway != nil, decoded(s.insert))
	route("import-deletes", s.Gateway != nil, decoded(s.importDeletes))
	route("begin-import", s.Gateway != nil, decoded(refuseOldImport))
	route("import-start", s.Gateway != nil, decoded(s.importStart))
	route("import-earlier", s.Gateway != nil, decoded(s.importEarlier))
	route("unlisted", s.Gateway != nil, decoded(s.unlisted))
	route("insert-once", s.Gateway != nil, decoded(s.insert))
	route("new-rows", s.Gateway != nil, decoded(s.newRows))
	route("insert-named", s.Gateway != nil, decoded(s.insertNamed))
	route("snapshot", s.Gateway != nil, decoded(s.snapshot))
	route("relatives", s.Gateway != nil, decoded(s.relatives))
	route("name-takedowns", s.Gateway != nil, decoded(s.nameTakedowns))
	route("forgotten", s.Gateway != nil, decoded(s.forgotten))
	route("takedowns", s.Gateway != nil, decoded(s.takedowns))
	route("store-settled", s.Gateway != nil, decoded(s.storeSettled))
	route("settled", s.Gateway != nil, decoded(s.settled))
	route("filters", s.Gateway != nil, decoded(s.filters))
	route("writes", s.Gateway != nil, decoded(s.writes))
	route("changes", s.Gateway != nil, decoded(s.changes))
	route("change-feed", s.Gateway != nil, decoded(s.changeFeed))
	route("release", s.Gateway != nil, decoded(s.release))
	route("finish-restore", s.Gateway != nil, decoded(s.finishRestore))
	route("resume-restore", s.Gateway != nil, decoded(s.resumeRestore))
	route("resume-forwarding", s.Gateway != nil, decoded(s.resumeForwarding))
	route("audit-keys", s.Gateway != nil, decoded(s.auditKeys))
	route("export-audit", s.Gateway != nil, decoded(s.exportAudit))
	route("promoted", s.Gateway != nil, decoded(s.promoted))
	route("delete-lost", s.Gateway != nil, decoded(s.deleteLost))
	route("export-deletes", s.Gateway != nil, decoded(s.exportDeletes))
	route("carry-deletes", s.Gateway != nil, decoded(s.carryDeletes))
	route("import-audit", s.Gateway != nil, decoded(s.importAudit))
	for name, serve := range s.banRoutes() {
		route(name, s.Gateway != nil, serve)
	}
	handle(http.MethodGet, "audit", servePlain(s.auditKey))
	handle(http.MethodGet, "audit-log", servePlain(s.auditEvents))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "there is no "+r.URL.Path+": this node speaks version "+version+" of the operators' protocol", http.StatusNotFound)
	})
	return mux
}

func decoded[Request any](serve func(context.Context, Request, reply) error) func(context.Context, *json.Decoder, reply) error {
	return func(ctx context.Context, body *json.Decoder, out reply) error {
		var request Request
		if err := body.Decode(&request); err != nil {
			return failure.Invalid.Errorf("%w", err)
		}
		return serve(ctx, request, out)
	}
}
