package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// auditedFields has the fields of an action's request that the audit log keeps.
var auditedFields = map[string][]string{
	"cluster-version": {"Raise"},
	"horizon":         {"Set"},
	"audit-retention": {"Set"},
	"drain":           {"Nodes", "Drained"},
	"recover":         {"Shards", "AcceptLoss"},
	"create":          {"Schema"},
	"finish-restore":  {"Until"},
	"resume-restore":  {"Accept"},
}

// questions has the requests with which those routes only report a setting.
var questions = map[string]string{"cluster-version": `{"Raise":false}`, "horizon": `{"Set":null}`, "audit-retention": `{"Set":null}`}

// run passes a request through the layer of operations.
func (s *Server) run(ctx context.Context, body *json.Decoder, serve func(context.Context, *json.Decoder) error) error {
	call := ops.From(ctx)
	if !call.Op.Action {
		return s.Layer.Run(ctx, nil, func(ctx context.Context) error { return serve(ctx, body) })
	}
	var request json.RawMessage
	if err := body.Decode(&request); err != nil {
		return failure.Invalid.Errorf("%w", err)
	}
	perform := func(ctx context.Context) error { return serve(ctx, json.NewDecoder(bytes.NewReader(request))) }
	if string(request) == questions[call.Op.Name] {
		return s.Layer.Run(ctx, nil, perform)
	}
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(request, &fields) // A request that is no object has none.
	call.Database, call.Collection = catalog.SplitName(s.collectionIn(request, fields["Name"], fields["Collection"], fields["Target"]))
	return s.Layer.Run(ctx, func() string { return describeFields(fields, auditedFields[call.Op.Name]) }, perform)
}

func describeFields(fields map[string]json.RawMessage, kept []string) string {
	if len(kept) == 0 {
		return ""
	}
	detail := map[string]json.RawMessage{}
	for _, name := range kept {
		detail[name] = fields[name]
	}
	text, _ := json.Marshal(detail) // It has just been parsed.
	return string(text)
}

// collectionIn returns the name of the first collection that some JSON values give by name or by ID, or "".
func (s *Server) collectionIn(values ...json.RawMessage) (name string) {
	for _, value := range values {
		var id catalog.ID
		if json.Unmarshal(value, &name) == nil {
			return name
		}
		if json.Unmarshal(value, &id) != nil {
			continue
		}
		if def := s.State.Catalog().Get(id); def != nil {
			return def.Name
		}
	}
	return ""
}

// servePlain serves a GET whose answer is plain JSON, so that the console and curl can read it.
func servePlain[Answer any](answer func(context.Context, url.Values) (Answer, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		result, err := answer(r.Context(), r.URL.Query())
		switch {
		case err == nil:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(result) // fails only if the caller has gone
		case errors.Is(err, failure.Invalid), errors.Is(err, failure.NotServed):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case errors.Is(err, failure.NotFound):
			http.Error(w, err.Error(), http.StatusNotFound)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// AuditEvents is a part of the audit log, oldest first.
type AuditEvents struct {
	Events []audit.Event `json:"events"`
	// Warnings says why some may be missing.
	Warnings []string `json:"warnings,omitempty"`
}

// AuditEvents returns the recent actions or, if rejected is set, the recent rejections of credentials.
func (c Client) AuditEvents(ctx context.Context, since time.Duration, rejected bool) (events AuditEvents, err error) {
	query := url.Values{"since": {since.String()}, "rejected": {strconv.FormatBool(rejected)}}
	err = c.Ask(ctx, http.MethodGet, root+version+"/audit-log?"+query.Encode(), &events)
	return events, err
}

func (s *Server) auditEvents(ctx context.Context, query url.Values) (AuditEvents, error) {
	since, err := time.ParseDuration(cmp.Or(query.Get("since"), "24h"))
	if err != nil || since <= 0 {
		return AuditEvents{}, failure.Invalid.Errorf("since takes a positive time, such as 72h, not %.40q", query.Get("since"))
	}
	if err := s.checkAuditLog(ctx); err != nil {
		return AuditEvents{}, err
	}
	list := audit.Log.Actions
	if query.Get("rejected") == "true" {
		list = audit.Log.Rejections
	}
	events, damaged, err := list(audit.Log{Store: s.Store}, ctx, time.Now().Add(-since))
	return AuditEvents{events, audit.DamageWarnings(damaged)}, err
}

// checkAuditLog reads the newest catalog, and fails if its version has no audit log.
func (s *Server) checkAuditLog(ctx context.Context) error {
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	c := s.State.Catalog()
	if c.Version == 0 { // Its first change will give it the newest version.
		return nil
	}
	return c.Require(compat.Audited, "the audit log")
}

// AuditRetention returns how long the audit log keeps a record, after setting that unless set is nil.
func (c Client) AuditRetention(ctx context.Context, set *time.Duration) (retention time.Duration, err error) {
	err = c.call(ctx, "audit-retention", durationRequest{set}, &retention, nil)
	return retention, err
}

func (s *Server) auditRetention(ctx context.Context, r durationRequest, out reply) error {
	if r.Set == nil {
		if err := s.State.Refresh(ctx); err != nil {
			return err
		}
		return out.answer(s.State.Catalog().AuditRetention())
	}
	if *r.Set < catalog.MinAuditRetention {
		return failure.Invalid.Errorf("the audit log's retention must be at least %v, not %v", catalog.MinAuditRetention, *r.Set)
	}
	err := s.State.Update(ctx, func(c *catalog.Catalog) error {
		c.SetAuditRetention(*r.Set, time.Now())
		return nil
	})
	if err != nil {
		return err
	}
	return out.answer(*r.Set)
}
