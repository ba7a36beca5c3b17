package shardclient

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// MaxEditBytes bounds the rows and patches of one shard's part of an edit.
const MaxEditBytes = 128 << 20

// NewEdit returns the write that applies an edit, given the rows that its keys had at a snapshot.
// A row that is not visible counts as taken down. It fails as schema.Edit.Apply does.
func NewEdit(edit *schema.Edit, found map[schema.Key]schema.Row, visible *filter.Expr, readAt hlc.Timestamp, shards int) (Write, error) {
	w := Write{Parts: make([]schema.Write, shards), Edits: make([]*protocol.Edit, shards)}
	for i, key := range edit.Patches.Keys {
		shard := key.Shard(shards)
		if w.Edits[shard] == nil {
			w.Edits[shard] = &protocol.Edit{Edit: *edit, ReadAt: readAt}
			w.Edits[shard].Patches = schema.Rows{}
		}
		w.Edits[shard].Patches.Append(edit.Patches.Row(i))
	}
	current := func(key schema.Key) (schema.Row, schema.Presence) {
		row, ok := found[key]
		switch {
		case !ok:
			return schema.Row{}, schema.Absent
		case !visible.Match(key, row.Attrs):
			return schema.Row{}, schema.TakenDown
		}
		return row, schema.Present
	}
	for shard, part := range w.Edits {
		if part == nil {
			continue
		}
		edited, err := part.Apply(current, MaxEditBytes)
		if err != nil {
			return Write{}, err
		}
		w.Parts[shard].Rows, part.Skipped, part.Missing = edited.Rows, edited.Skipped, edited.Missing
	}
	return w, nil
}

func (w *Write) editOf(shard int) *protocol.Edit {
	if w.Edits == nil {
		return nil
	}
	return w.Edits[shard]
}

// StaleError says that some shards could not look back to an edit's snapshot, and will never apply their parts.
// Every other shard has applied its part, and the write's timestamp and skipped keys are theirs.
type StaleError struct {
	Shards []int
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("shards %v have changed too much since the rows were read", e.Shards)
}

// settleEdit takes a verdict that only an edit can get.
func (p *part) settleEdit(outcome protocol.Outcome) {
	switch {
	case outcome.Verdict == protocol.RowsMissing:
		p.end(ErrRowsMissing(p.link.keyType, outcome.Skipped))
	case outcome.Verdict == protocol.Overflow:
		p.end(failure.Invalid.Errorf("an array of key %s would be over its max_capacity, or its dynamic fields over %d bytes",
			schema.NameKeys(p.link.keyType, outcome.Skipped), schema.MaxJSON))
	case p.doubts > 0: // An earlier attempt may still apply, so the part must not be sent again under another ID.
		p.end(failure.Unavailable.Errorf("shard %s has changed too much since the rows were read", p.link.name))
	default:
		p.call.stale = append(p.call.stale, p.link.id.Index)
		p.end(nil)
	}
}

// errStale returns the error of a call none of whose parts has failed.
func (c *Call) errStale() error {
	if len(c.stale) == 0 {
		return nil
	}
	return &StaleError{c.stale}
}

// ErrRowsMissing returns the error of an edit that needs rows for some keys that have none.
func ErrRowsMissing(keyType schema.Type, keys []schema.Key) error {
	return failure.Invalid.Errorf("these keys have no row, and the call either has on_missing set to error "+
		"or lacks a field that an insert needs: %s", schema.NameKeys(keyType, keys))
}
