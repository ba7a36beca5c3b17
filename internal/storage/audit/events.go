package audit

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Strangers can add to rejectedStream, so it is apart from the other.
const actionStream, rejectedStream = "actions/", "rejected/"

// maxEventRecords bounds the memory of one listing. An action has two records.
const maxEventRecords = 200_000

// The outcomes of an Event.
const (
	Succeeded = "succeeded"
	Failed    = "failed"
	// Unknown is that of an action which is running, which failed part of the way through, or whose node stopped before it could record more.
	Unknown  = "unknown"
	Rejected = "rejected"
)

// Event is a change of schema, an operator's action, or some rejected calls. Its JSON is stored.
type Event struct {
	Time       time.Time `json:"time"`
	Node       string    `json:"node"`
	Caller     string    `json:"caller"`
	Action     string    `json:"action"`
	Collection string    `json:"collection,omitempty"`
	// CollectionID is that of the collection which had the name when the action began.
	CollectionID uint64 `json:"collectionId,omitempty"`
	// Cluster is that of the Collection, if the event came from a backup.
	Cluster string    `json:"cluster,omitempty"`
	Alias   string    `json:"alias,omitempty"`
	Reason  string    `json:"reason,omitempty"`
	Detail  string    `json:"detail,omitempty"`
	Outcome string    `json:"outcome"`
	Ended   time.Time `json:"ended,omitzero"`
	Count   int       `json:"count,omitempty"` // of rejected calls
	// ID joins the record of an action's start to that of its end.
	ID string `json:"id"`
}

func (l Log) addEvents(ctx context.Context, stream string, events ...Event) error {
	records := make([]record, len(events))
	for i, e := range events {
		note, err := json.Marshal(e)
		if err != nil {
			return err
		}
		records[i] = record{digestOf(schema.Key{Str: e.Collection}), hlc.At(e.Time), string(note)}
	}
	return l.add(ctx, stream, records)
}

// Actions returns the changes of schema and operators' actions since a time, oldest first, and names the damaged files that may hold more.
func (l Log) Actions(ctx context.Context, since time.Time) ([]Event, []string, error) {
	return l.eventsSince(ctx, actionStream, since)
}

// Rejections is Actions for rejected credentials.
func (l Log) Rejections(ctx context.Context, since time.Time) ([]Event, []string, error) {
	return l.eventsSince(ctx, rejectedStream, since)
}

// ActionsOn is Actions for all those that gave a collection one of some names.
func (l Log) ActionsOn(ctx context.Context, names ...string) ([]Event, []string, error) {
	digests := make([]uint64, len(names))
	for i, name := range names {
		digests[i] = digestOf(schema.Key{Str: name})
	}
	slices.Sort(digests)
	return decodeEvents(l.gather(ctx, actionStream, 0, func(ctx context.Context, f file) ([]record, error) {
		return l.readDigests(ctx, f, digests)
	}))
}

func (l Log) eventsSince(ctx context.Context, stream string, since time.Time) ([]Event, []string, error) {
	var first hlc.Timestamp
	if since.Unix() > 0 {
		first = hlc.At(since)
	}
	var total atomic.Int64
	return decodeEvents(l.gather(ctx, stream, first, func(ctx context.Context, f file) ([]record, error) {
		records, err := l.readAll(ctx, f)
		records = slices.DeleteFunc(records, func(r record) bool { return r.time < first })
		if total.Add(int64(len(records))) > maxEventRecords {
			return nil, failure.Invalid.Errorf("the audit log has over %d records in that time; ask for a shorter one", maxEventRecords)
		}
		return records, err
	}))
}

// decodeEvents takes the results of gather.
func decodeEvents(records []record, damaged []string, err error) ([]Event, []string, error) {
	events, positions := []Event{}, map[string]int{}
	for _, r := range records {
		var e Event
		if err := json.Unmarshal([]byte(r.note), &e); err != nil {
			return nil, nil, err
		}
		i, seen := positions[e.ID]
		if !seen {
			positions[e.ID] = len(events)
			events = append(events, e)
		} else if !e.Ended.IsZero() {
			events[i] = e
		}
	}
	return events, damaged, err
}
