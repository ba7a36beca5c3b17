package milvus

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// A write with a condition applies, key by key, only if the key has been neither written nor deleted since a read's session_ts.
// A late or resent attempt cannot meet that, so such a write needs no guard and is never challenged.

// conditionKey names the part of a request ID, the metadata, and the field of a REST request that hold the session_ts.
// Only the first and the last get through nginx, which drops metadata that has an underscore in its name.
const conditionKey = ops.ConditionName

// conditionOf returns the snapshot on which a call is conditional, or zero.
func conditionOf(ctx context.Context) (hlc.Timestamp, error) {
	values := sdkretry.Conditions(ctx, conditionKey)
	if len(values) == 0 {
		return 0, nil
	}
	since, err := strconv.ParseUint(values[0], 10, 64)
	if err != nil || since == 0 || len(values) > 1 {
		return 0, invalid("%s must be given once, as the session_ts of a read, and not as %.40q", conditionKey, strings.Join(values, ","))
	}
	return hlc.Timestamp(since), nil
}

// checkConditions refuses a change that has a condition which it would not obey.
func checkConditions(ctx context.Context, op *ops.Op) error {
	if !op.Changes || sdkretry.Has(ctx, sdkretry.KeepsRequestID) { // That SDK's may be left over from an earlier call.
		return nil
	}
	deletes := op.Name == "Delete" || op.Name == "Ban"
	if !deletes && len(sdkretry.Conditions(ctx, deleteVersionKey)) > 0 {
		return unsupported("a %s in the request ID or the metadata of %s", deleteVersionKey, op.Name)
	}
	if !deletes && op.Name != "Insert" && op.Name != "Upsert" && len(sdkretry.Conditions(ctx, conditionKey)) > 0 {
		return unsupported("%s with %s", conditionKey, op.Name)
	}
	return nil
}

// restCondition is a part of the REST requests that write.
type restCondition struct {
	Since json.RawMessage `json:"if_unchanged_since"`
}

// addTo returns a context in which conditionOf finds the request's condition.
func (r restCondition) addTo(ctx context.Context) context.Context {
	if r.Since == nil {
		return ctx
	}
	headers, _ := metadata.FromIncomingContext(ctx)
	return metadata.NewIncomingContext(ctx, metadata.Join(headers, metadata.Pairs(conditionKey, textOf(r.Since))))
}

// spellTimestamp returns a timestamp for a REST reply. It is a string because JavaScript would round a number.
func spellTimestamp(t uint64) string { return strconv.FormatUint(t, 10) }

// changedError reports the keys that a conditional write left alone.
type changedError struct {
	keys    []schema.Key // in order
	keyType schema.Type
	applied int // how many others it wrote or deleted
	at      hlc.Timestamp
	// resent says that the call's own earlier attempt may be what changed the keys. Only settle sets it.
	resent bool
	// sticky says that the condition may be left over from an earlier call.
	sticky bool
}

func (e *changedError) Error() string {
	text := fmt.Sprintf("%d keys have changed since %s, or that snapshot is too old to tell or is not this collection's; read them again: %s",
		len(e.keys), conditionKey, schema.NameKeys(e.keyType, e.keys))
	if e.sticky {
		text += "; this SDK sends its last condition with every call, so give a call that has none a retry ID"
	}
	switch {
	case e.resent:
		return "an earlier attempt at this call may have been applied, and " + text
	case e.applied > 0:
		return fmt.Sprintf("%d keys met the condition, but %s", e.applied, text)
	}
	return text
}

func (e *changedError) Unwrap() error { return failure.Invalid }

// outcome returns the value of extra_info["outcome"], and the words that begin the reason.
func (e *changedError) outcome() (value, words string) {
	switch {
	case e.resent:
		return "unknown", "outcome unknown"
	case e.applied > 0:
		return "partial", "partly applied"
	}
	return "refused", "refused"
}

// changedKeys returns the keys that a conditional write left alone, if that is why it failed.
func (s speller) changedKeys(err error) []any {
	if changed, ok := errors.AsType[*changedError](err); ok {
		return s.keyList(changed.keyType, changed.keys)
	}
	return nil
}

// reportChanged returns the error of a conditional call that skipped some keys, or nil if there are none.
func (c *writeCall) reportChanged(ctx context.Context, keyType schema.Type, skipped []schema.Key, applied int, at hlc.Timestamp) error {
	if len(skipped) == 0 {
		return nil
	}
	slices.SortFunc(skipped, schema.Key.Compare)
	changed := &changedError{keys: slices.Compact(skipped), keyType: keyType, applied: applied, at: at, sticky: sdkretry.Has(ctx, sdkretry.KeepsRequestID)}
	if c.ID == [16]byte{} { // With an ID, the shards would have given an earlier attempt's answer.
		return untimely{changed}
	}
	return changed
}

// unguarded returns the Retry of a write that is safe however late it is. The call must have been identified.
func (c *writeCall) unguarded() shardclient.Retry {
	retry := shardclient.Retry{ID: c.ID, Expiry: c.Expiry}
	if c.Takedown {
		retry.Sent = c.Sent
	}
	return retry
}

// writeIfUnchanged applies the part of m whose keys are unchanged since a snapshot. Content is a hash of m.
func (s *server) writeIfUnchanged(ctx context.Context, c *collection, call *writeCall, m gateway.Mutation, upsert bool, content uint64, since hlc.Timestamp) (hlc.Timestamp, error) {
	call.Identify(sdkretry.Keyed, codec.Mix(content+uint64(since)))
	m.Retry = call.unguarded()
	at, skipped, err := s.resolved(c).WriteIf(ctx, m, upsert && c.target == nil, protocol.Condition{UnchangedSince: since, FromClient: true})
	if err == nil && len(skipped) == 0 {
		s.stickyIDs.Wrote(&call.Age, m.Rows.Keys)
	}
	if sparesOtherRows(err, m.Rows.Len()) { // The logs keep no record of a conditional call, so they cannot be asked.
		err = untimely{err}
	}
	return at, cmp.Or(s.explainDrop(ctx, c, err), call.reportChanged(ctx, c.Schema.Key.Type, skipped, len(m.Deletes)+m.Rows.Len()-len(skipped), at))
}
