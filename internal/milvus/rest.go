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
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/failure"
)

const (
	restPrefix = "/v2/vectordb/"
	// transferTime is how long a body may take, either way: the largest at 1 MiB/s.
	transferTime = time.Minute
	// notAuthenticated is the code that Milvus gives a stranger over REST.
	notAuthenticated = 1800
)

// route is one call of Milvus's REST API. It turns JSON into requests for the
// handlers, and takes its lane, token level and metrics from one RPC.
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

		"indexes/create":   takes("CreateIndex", s.restCreateIndexes),
		"indexes/describe": takes("DescribeIndex", s.restDescribeIndex),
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

func takes[Request any](rpc string, f func(context.Context, Request) (restReply, error)) route {
	return route{rpc, func(ctx context.Context, body []byte) (restReply, error) {
		var request Request
		if err := decodeJSON(body, &request); err != nil {
			return restReply{}, err
		}
		if err := checkDatabase(ctx, request); err != nil {
			return restReply{}, err
		}
		return f(ctx, request)
	}}
}

func decodeJSON(body []byte, into any) error {
	if !utf8.Valid(body) { // which the decoder would quietly mend
		return invalid("the request is not UTF-8")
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
}

// record is a JSON object in a reply.
type record map[string]any

// done is the reply of a call that has nothing to tell.
func done(_ any, err error) (restReply, error) { return restReply{Data: record{}}, err }

// serveREST serves until the listener is closed, and then lets calls finish.
func (s *server) serveREST(listener net.Listener) {
	web := &http.Server{
		Handler: s.restHandler(), ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: transferTime, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
	}
	defer web.Close()
	web.Serve(listener)
	ctx, cancel := context.WithTimeout(context.Background(), drainTime)
	defer cancel()
	web.Shutdown(ctx)
}

func (s *server) restHandler() http.Handler {
	mux, handlers := http.NewServeMux(), s.handlers()
	for path, route := range s.routes() {
		h := handlers[route.rpc]
		mux.Handle("POST "+restPrefix+path, &restEndpoint{
			route: route, server: s, lane: h.lane, flow: h.flow, changes: h.changes, need: need(route.rpc, h), bulky: strings.HasPrefix(path, "entities/"),
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		_, text := refusal(unsupported("%.10s %.80q", r.Method, r.URL.Path), false)
		send(w, http.StatusNotFound, text)
	})
	// Without this, any web page could drop the collections of a cluster on loopback.
	return http.NewCrossOriginProtection().Handler(mux)
}

// restEndpoint takes one route from the wire to its handler and back.
type restEndpoint struct {
	route
	server  *server
	lane    *lane
	flow    flow
	need    access.Level
	changes bool
	bulky   bool // it carries rows, vectors or filters
}

func (e *restEndpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start, status := time.Now(), http.StatusOK
	var text []byte
	reply, err := e.answer(r)
	if err == nil {
		text, err = json.Marshal(reply)
	}
	// Rows are larger as text, and are held for as long as the client takes to read them.
	if _, rows := reply.Data.(table); rows && err == nil {
		if err = e.server.results.enter(int64(len(text))); err == nil {
			defer e.server.results.leave(int64(len(text)))
		}
	}
	if err != nil {
		e.server.countFailure(e.rpc, err)
		status, text = refusal(err, e.changes)
	}
	e.server.latency.WithLabelValues(e.rpc).Observe(time.Since(start).Seconds())
	send(w, status, text)
}

func (e *restEndpoint) answer(r *http.Request) (_ restReply, err error) {
	defer e.server.panics.Recover("", e.rpc, &err)
	if err := e.server.guard.Check(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), e.need); err != nil {
		return restReply{}, err
	}
	if r.URL.RawQuery != "" {
		return restReply{}, unsupported("an option in the URL")
	}
	timeout, err := strconv.ParseUint(cmp.Or(r.Header.Get("Request-Timeout"), "30"), 10, 20) // Milvus's default
	if err != nil || timeout == 0 {
		return restReply{}, invalid("Request-Timeout must be a number of seconds")
	}
	if err := e.server.valve.enter(e.flow, time.Now()); err != nil {
		return restReply{}, err
	}
	defer e.server.valve.leave(e.flow)
	body, held, err := e.admit(r.Body)
	defer e.lane.leave(held)
	if err != nil {
		return restReply{}, err
	}
	headers := metadata.Pairs("dbname", r.Header.Get("DB-Name"))
	for name, values := range r.Header {
		headers.Append(name, values...)
	}
	ctx, cancel := context.WithTimeout(metadata.NewIncomingContext(r.Context(), headers), time.Duration(timeout)*time.Second)
	defer cancel()
	return e.run(ctx, body)
}

// admit reads a body, charging the lane for each piece first, since HTTP need not
// say how long it is. The caller gives back what is held, even after an error.
func (e *restEndpoint) admit(source io.Reader) (body []byte, held int64, err error) {
	limit := 4 * maxDefinition
	if e.bulky {
		limit = maxRequest
	}
	var buffer bytes.Buffer
	for buffer.Len() <= limit {
		if err := e.lane.enter(callBytes); err != nil {
			return nil, held, err
		}
		held += callBytes
		if _, err := io.CopyN(&buffer, source, callBytes); err != nil && err != io.EOF {
			return nil, held, invalid("the request was cut short: %v", err)
		} else if err == io.EOF && buffer.Len() <= limit {
			return buffer.Bytes(), held, nil
		}
	}
	return nil, held, invalid("the request is too large: over the limit of %d bytes; send smaller batches", limit)
}

// refusal reports err. As in Milvus, the status is 200 unless the token is at fault.
func refusal(err error, changes bool) (status int, text []byte) {
	if wrapped, ok := errors.AsType[*json.MarshalerError](err); ok {
		err = wrapped.Err
	}
	told := statusOf(err, changes)
	switch status = http.StatusOK; {
	case errors.Is(err, access.ErrStranger):
		status, told.Code = http.StatusUnauthorized, notAuthenticated
	case errors.Is(err, failure.Denied):
		status = http.StatusForbidden
	}
	text, _ = json.Marshal(restReply{Code: told.Code, Message: told.Reason, Outcome: told.ExtraInfo["outcome"]}) // it cannot fail
	return status, text
}

func send(w http.ResponseWriter, status int, text []byte) {
	w.Header().Set("Content-Type", "application/json")
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTime))
	w.WriteHeader(status)
	w.Write(text)
	io.WriteString(w, "\n")
}
