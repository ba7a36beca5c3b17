package milvus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

const (
	restPrefix = "/v2/vectordb/"
	// transferTime is how long a body may take, either way: the largest at 1 MiB/s.
	transferTime = time.Minute
	// notAuthenticated is the code that Milvus gives a stranger over REST.
	notAuthenticated = 1800
)

// route is one call of Milvus's REST API. It turns JSON into requests for the
// handlers, and takes its rule and its metrics from one RPC.
type route struct {
	rpc string
	run func(ctx context.Context, body []byte) (restReply, error)
}

// routes lists every route that is supported.
func (s *server) routes() map[string]route {
	return map[string]route{
		"entities/search": takes("Search", s.restSearch),
		"entities/query":  takes("Query", s.restQuery),
		"entities/get":    takes("Query", s.restGet),
		"entities/insert": takes("Insert", s.restInsert),
		"entities/upsert": takes("Upsert", s.restUpsert),
		"entities/delete": takes("Delete", s.restDelete),

		"entities/hybrid_search":   takes("HybridSearch", s.restHybridSearch),
		"entities/advanced_search": takes("HybridSearch", s.restHybridSearch),
		"common/run_analyzer":      takes("RunAnalyzer", s.restRunAnalyzer),

		"bans/create": takes("Ban", s.restBan),
		"bans/lift":   takes("Unban", s.restUnban),
		"bans/get":    takes("GetBans", s.restGetBans),
		"bans/list":   takes("ListBans", s.restListBans),

		"changes/list": takes("ListChanges", s.restChanges),

		"collections/alter_properties": takes("AlterCollection", s.restAlterProperties),
		"collections/drop_properties":  takes("AlterCollection", s.restDropProperties),

		"collections/create":         takes("CreateCollection", s.restCreate),
		"collections/drop":           takes("DropCollection", s.restDrop),
		"collections/load":           takes("LoadCollection", s.restLoad),
		"collections/release":        takes("ReleaseCollection", s.restRelease),
		"collections/describe":       takes("DescribeCollection", s.restDescribe),
		"collections/has":            takes("HasCollection", s.restHas),
		"collections/list":           takes("ShowCollections", s.restList),
		"collections/get_load_state": takes("GetLoadState", s.restLoadState),
		"collections/get_stats":      takes("GetCollectionStatistics", s.restStatistics),
		"collections/flush":          takes("Flush", s.restFlush),

		"collections/fields/add":              takes("AddCollectionField", s.restAddField),
		"collections/fields/alter_properties": takes("AlterCollectionField", s.restAlterField),

		"partitions/create":    takes("CreatePartition", s.restCreatePartition),
		"partitions/drop":      takes("DropPartition", s.restDropPartition),
		"partitions/load":      takes("LoadPartitions", s.restLoadPartitions),
		"partitions/release":   takes("ReleasePartitions", s.restReleasePartitions),
		"partitions/has":       takes("HasPartition", s.restHasPartition),
		"partitions/list":      takes("ShowPartitions", s.restListPartitions),
		"partitions/get_stats": takes("GetPartitionStatistics", s.restPartitionStatistics),

		"indexes/alter_properties": takes("AlterIndex", s.restAlterIndex),
		"indexes/drop_properties":  takes("AlterIndex", s.restAlterIndex),

		"collections/rename":   takes("RenameCollection", s.restRename),
		"collections/truncate": takes("TruncateCollection", s.restTruncate),

		"aliases/create":   takes("CreateAlias", s.restCreateAlias),
		"aliases/alter":    takes("AlterAlias", s.restAlterAlias),
		"aliases/drop":     takes("DropAlias", s.restDropAlias),
		"aliases/describe": takes("DescribeAlias", s.restDescribeAlias),
		"aliases/list":     takes("ListAliases", s.restListAliases),

		"databases/create":           takes("CreateDatabase", s.restCreateDatabase),
		"databases/alter":            takes("AlterDatabase", s.restAlterDatabase),
		"databases/alter_properties": takes("AlterDatabase", s.restAlterDatabase),
		"databases/drop_properties":  takes("AlterDatabase", s.restDropDatabaseProperties),
		"databases/drop":             takes("DropDatabase", s.restDropDatabase),
		"databases/describe":         takes("DescribeDatabase", s.restDescribeDatabase),
		"databases/list":             takes("ListDatabases", s.restListDatabases),

		"users/create":          takes("CreateCredential", s.restCreateUser),
		"users/update_password": takes("UpdateCredential", s.restUpdatePassword),
		"users/drop":            takes("DeleteCredential", s.restDropUser),
		"users/list":            takes("ListCredUsers", s.restListUsers),
		"users/describe":        takes("SelectUser", s.restDescribeUser),
		"users/grant_role":      takes("OperateUserRole", s.restUserRole(milvuspb.OperateUserRoleType_AddUserToRole)),
		"users/revoke_role":     takes("OperateUserRole", s.restUserRole(milvuspb.OperateUserRoleType_RemoveUserFromRole)),
		"users/set_quota":       takes("SetQuota", s.restSetQuota),
		"users/get_quota":       takes("GetQuota", s.restGetQuota),

		"roles/create":              takes("CreateRole", s.restCreateRole),
		"roles/drop":                takes("DropRole", s.restDropRole),
		"roles/list":                takes("SelectRole", s.restListRoles),
		"roles/describe":            takes("SelectGrant", s.restDescribeRole),
		"roles/grant_privilege":     takes("OperatePrivilege", s.restOperatePrivilege(milvuspb.OperatePrivilegeType_Grant)),
		"roles/revoke_privilege":    takes("OperatePrivilege", s.restOperatePrivilege(milvuspb.OperatePrivilegeType_Revoke)),
		"roles/grant_privilege_v2":  takes("OperatePrivilegeV2", s.restOperatePrivilegeV2(milvuspb.OperatePrivilegeType_Grant)),
		"roles/revoke_privilege_v2": takes("OperatePrivilegeV2", s.restOperatePrivilegeV2(milvuspb.OperatePrivilegeType_Revoke)),

		"jobs/import/create":       takes("Import", s.restStartImport),
		"jobs/import/describe":     takes("GetImportState", s.restDescribeImport),
		"jobs/import/get_progress": takes("GetImportState", s.restDescribeImport),
		"jobs/import/list":         takes("ListImportTasks", s.restListImports),

		"indexes/create":   takes("CreateIndex", s.restCreateIndexes),
		"indexes/describe": takes("DescribeIndex", s.restDescribeIndex),
		"indexes/drop":     takes("DropIndex", s.restDropIndex),
		"indexes/list":     takes("DescribeIndex", s.restListIndexes),
	}
}

// inDatabase is a part of every request.
type inDatabase struct{ DbName string }

func (r inDatabase) GetDbName() string { return r.DbName }

// inCollection is a part of nearly every request, and the whole of some.
type inCollection struct {
	inDatabase
	CollectionName string
}

func (r inCollection) GetCollectionName() string { return r.CollectionName }

func takes[Request any](rpc string, f func(context.Context, Request) (restReply, error)) route {
	return route{rpc, func(ctx context.Context, body []byte) (restReply, error) {
		if bytes := decodedJSONBytes(body); bytes > admission.CallBytes {
			if err := ops.From(ctx).Reserve(bytes); err != nil {
				return restReply{}, err
			}
		}
		var request Request
		if err := decodeJSON(body, &request); err != nil {
			return restReply{}, err
		}
		return perform(ctx, request, f)
	}}
}

func decodeJSON(body []byte, into any) error {
	if !utf8.Valid(body) { // which the decoder would quietly mend
		return invalid("the request is not UTF-8")
	}
	if err := schema.CheckJSONEscapes(body); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil && err != io.EOF { // no body is an empty object
		if name, unknown := strings.CutPrefix(err.Error(), "json: unknown field "); unknown {
			return unsupported("the option %.80s", name)
		}
		if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok { // whose own text names our types
			option := wrong.Field[strings.LastIndex(wrong.Field, ".")+1:]
			return invalid("%s cannot be the JSON %.40s", cmp.Or(option, "the request"), wrong.Value)
		}
		return invalid("malformed JSON: %.200v", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return invalid("malformed JSON: there is more after the request")
	}
	return nil
}

type restReply struct {
	Code    int32   `json:"code"`
	Message string  `json:"message,omitempty"`
	Outcome string  `json:"outcome,omitempty"`
	Data    any     `json:"data,omitempty"`
	Topks   []int64 `json:"topks,omitempty"`

	BannedIDs  []any `json:"bannedIds,omitempty"`
	ChangedIDs []any `json:"changedIds,omitempty"`
}

// record is a JSON object in a reply.
type record map[string]any

// done is the reply of a call that has nothing to tell.
func done(_ any, err error) (restReply, error) { return restReply{Data: record{}}, err }

// serveREST serves until the listener is closed, and then lets calls finish.
func (s *server) serveREST(listener *port) {
	web := &http.Server{
		Handler: connlimit.Throttling(s.restHandler()), ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: transferTime, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: connlimit.MaxHeaderBytes,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return sdkretry.WithConn(listener.listener.ConnContext(ctx, conn), conn)
		},
	}
	defer web.Close()
	web.Serve(listener.rest)
	ctx, cancel := context.WithTimeout(context.Background(), drainTime)
	defer cancel()
	web.Shutdown(ctx)
}

func (s *server) restHandler() http.Handler {
	mux := http.NewServeMux()
	for path, route := range s.routes() {
		mux.Handle("POST "+restPrefix+path, &restEndpoint{route: route, Op: ops.ClientOp(route.rpc), server: s})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		_, text := refusal(unsupported("%.10s %.80q", r.Method, r.URL.Path), false, speller{})
		send(w, http.StatusNotFound, text, func() {})
	})
	// Without this, any web page could drop the collections of a cluster on loopback.
	handler := http.NewCrossOriginProtection().Handler(mux)
	if s.loopbackOnly {
		return auth.RequireLoopbackHost(handler)
	}
	return handler
}

// restEndpoint takes one route from the wire to its handler and back.
type restEndpoint struct {
	route
	*ops.Op
	server *server
}

// restTransfer is the reading of a request, or the writing of a reply.
type restTransfer struct {
	*http.ResponseController
	reply bool
}

func (t restTransfer) Abort() {
	t.SetReadDeadline(time.Now()) // Before it replies, net/http reads what is left of a request.
	if t.reply {
		t.SetWriteDeadline(time.Now())
	}
}

func (restTransfer) Orphaned() bool { return false }

func (e *restEndpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start, status := time.Now(), http.StatusOK
	if e.Changes {
		r = sdkretry.WithArrival(r, start)
	}
	text, err := e.answer(w, r)
	if err != nil {
		e.server.countFailure(e.rpc, err)
		status, text = refusal(err, e.Changes, spellerFor(r.Header.Get(int64Header)))
	}
	e.server.latency.WithLabelValues(e.rpc).Observe(time.Since(start).Seconds())
	held := admission.Hold{Caller: connlimit.FromRequest(r).Caller()}
	e.server.budgets.HoldReply(&held, len(text), replyKind(e.Changes, err), restTransfer{http.NewResponseController(w), true})
	defer held.Release()
	send(w, status, text, held.Advance)
}

// answer returns the text of a successful reply.
func (e *restEndpoint) answer(w http.ResponseWriter, r *http.Request) (_ []byte, err error) {
	defer e.server.panics.Recover("", e.rpc, &err)
	c := &call{Call: ops.Call{Context: r.Context(), Op: e.Op, Opened: time.Now(), Peer: ops.Address(r.RemoteAddr)}, server: e.server}
	defer func() { err = c.settle(err) }()
	err = e.server.layer.Admit(&c.Call, strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	if c.Principal.Known() {
		conn := connlimit.FromRequest(r)
		conn.SetCaller(c.Principal.Number)
		conn.Authenticated()
	}
	if err != nil {
		return nil, err
	}
	if r.URL.RawQuery != "" {
		return nil, unsupported("an option in the URL")
	}
	timeout, err := strconv.ParseUint(cmp.Or(r.Header.Get("Request-Timeout"), "30"), 10, 20) // Milvus's default
	if err != nil || timeout == 0 {
		return nil, invalid("Request-Timeout must be a number of seconds")
	}
	c.drawOnServer(c.Principal.Number)
	defer c.release()
	caller := callerOf(e.Kind, connlimit.FromRequest(r))
	body, err := e.server.limiter.Admit(e.Kind, caller, time.Now(), func() ([]byte, error) { return e.receive(c, w, r) })
	if err != nil {
		return nil, err
	}
	defer e.server.limiter.Leave(e.Kind, caller, time.Now())
	headers := metadata.Pairs("dbname", r.Header.Get("DB-Name"))
	for name, values := range r.Header {
		headers.Append(name, values...)
	}
	cancel := c.limit(metadata.NewIncomingContext(r.Context(), headers), min(time.Duration(timeout)*time.Second, maxCallTime))
	defer cancel()
	defer func() { e.server.observe(c, e.rpc, time.Since(c.Opened), err) }()
	reply, err := e.run(c, body)
	if err != nil {
		return nil, err
	}
	if rows, ok := reply.Data.(table); ok {
		return rows.reply(c, reply.Topks)
	}
	return json.Marshal(reply)
}

// receive reads a request's body, whose length HTTP need not announce.
func (e *restEndpoint) receive(c *call, w http.ResponseWriter, r *http.Request) ([]byte, error) {
	limit := maxBody(e.Op) + 1
	if r.ContentLength >= 0 {
		limit = int(min(r.ContentLength, int64(limit)))
	}
	if err := c.Open(0); err != nil {
		return nil, err
	}
	c.Request.Await(restTransfer{ResponseController: http.NewResponseController(w)})
	body, err := c.receive(r.Body, limit)
	if len(body) > maxBody(e.Op) {
		return nil, invalid("the request is too large: over the limit of %d bytes; send smaller batches", maxBody(e.Op))
	}
	return body, err
}

// refusal reports err. As in Milvus, the status is 200 unless the token is at fault.
func refusal(err error, changes bool, speller speller) (status int, text []byte) {
	told := statusOf(err, changes)
	switch status = http.StatusOK; {
	case errors.Is(err, auth.ErrStranger):
		status, told.Code = http.StatusUnauthorized, notAuthenticated
	case errors.Is(err, failure.Denied):
		status = http.StatusForbidden
	}
	text, _ = json.Marshal(restReply{ // it cannot fail
		Code: told.Code, Message: told.Reason, Outcome: told.ExtraInfo["outcome"],
		BannedIDs: speller.bannedKeys(err), ChangedIDs: speller.changedKeys(err),
	})
	return status, text
}

// send writes a reply, and calls progress after each piece of it.
func send(w http.ResponseWriter, status int, text []byte, progress func()) {
	w.Header().Set("Content-Type", "application/json")
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTime))
	w.WriteHeader(status)
	for piece := range slices.Chunk(text, admission.PieceBytes) {
		if _, err := w.Write(piece); err != nil {
			return
		}
		progress()
	}
	io.WriteString(w, "\n")
}
