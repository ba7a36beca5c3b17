package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Edit is a partial update: it changes the same fields of several rows. It needs no schema, so a shard's leader can apply it.
type Edit struct {
	// Patches has a row for each change, in the call's order. A key that appears twice is edited twice.
	// Its attributes hold the operands of Ops, each at its field's position. It has no vectors unless they are to change.
	// Under InsertMissing each patch is a whole row.
	Patches   Rows
	Ops       []FieldOp
	Version   VersionTest
	OnMissing OnMissing
}

// OnMissing says what an edit does with a key that has no row.
type OnMissing uint8

// The choices.
const (
	SkipMissing   OnMissing = iota
	FailMissing             // the edit changes nothing
	InsertMissing           // the patch becomes the row, unless the key was taken down
)

// VersionTest lets a patch apply only if it is newer than the row. The zero value lets every patch apply.
type VersionTest struct {
	Compare VersionCompare
	Op      int // the position in Edit.Ops of the op that sets the version, which is an integer and never null
}

// VersionCompare says how a patch's version must compare with the row's. Any version is greater than a null.
type VersionCompare uint8

// The comparisons.
const (
	AnyVersion VersionCompare = iota
	GreaterVersion
	GreaterOrEqualVersion
)

// Presence says whether a key has a row.
type Presence uint8

// The states of a key.
const (
	Absent Presence = iota
	Present
	TakenDown // absent, and known to have been deleted
	// DeletedAtVersion is TakenDown by a versioned delete. The key's row is an Edit.Tombstone, and a newer patch may insert it.
	DeletedAtVersion
)

// Edited is the result of an edit.
type Edited struct {
	Rows    Rows  // the new row of each key that changed, once
	Skipped []Key // the key of each patch that did not apply
	Missing []Key // the keys that had no row, once each
}

// ErrEditTooLarge says that an edit would process more bytes than its caller allowed.
var ErrEditTooLarge = errors.New("the edit is too large")

// OverflowError says that an edit would take one of a row's values past its limit.
type OverflowError struct {
	Key Key
	Op  FieldOp
}

func (e *OverflowError) Error() string { return "the edit would take a value past its limit" }

// Describe names the row and the limit.
func (e *OverflowError) Describe(keyType Type) string {
	if e.Op.Kind == MergeJSON {
		return fmt.Sprintf("the dynamic fields of key %.200s would be over the limit of %d bytes", e.Key.Spell(keyType), MaxJSON)
	}
	return fmt.Sprintf("the array of key %.200s would be over its max_capacity of %d", e.Key.Spell(keyType), e.Op.Capacity)
}

// Apply edits the rows that current returns, and changes none of its inputs. It does not fail
// under FailMissing: the caller looks at Edited.Missing. It processes up to maxBytes of rows.
func (e *Edit) Apply(current func(Key) (Row, Presence), maxBytes int) (result Edited, err error) {
	type keyState struct {
		row      Row
		presence Presence
		written  bool
	}
	states, positions := make([]keyState, 0, e.Patches.Len()), make(map[Key]int, e.Patches.Len())
	for i, key := range e.Patches.Keys {
		position, seen := positions[key]
		if !seen {
			row, presence := current(key)
			if presence == Present && !e.inScope(row, e.Patches.Row(i)) {
				presence = TakenDown
			}
			position = len(states)
			positions[key] = position
			states = append(states, keyState{row: row, presence: presence})
			if presence != Present {
				result.Missing = append(result.Missing, key)
			}
		}
		state, patch := &states[position], e.Patches.Row(i)
		if state.presence != TakenDown {
			maxBytes -= state.row.Size() + patch.Size()
		}
		switch {
		case maxBytes < 0:
			return Edited{}, ErrEditTooLarge
		case e.OnMissing == InsertMissing && (state.presence == Absent || state.presence == DeletedAtVersion && e.outranks(patch, state.row)):
			*state = keyState{e.newRow(patch), Present, true}
		case state.presence == Present && e.IsNewer(patch, state.row):
			state.row, err = e.patch(state.row, patch)
			if err != nil {
				return Edited{}, err
			}
			state.written = true
		default:
			result.Skipped = append(result.Skipped, key)
		}
	}
	for _, state := range states {
		if !state.written {
			continue
		}
		if result.Rows.Vectors == nil {
			result.Rows.Vectors = make([]float32, 0, len(states)*len(state.row.Vector))
		}
		result.Rows.Append(state.row)
	}
	return result, nil
}

// IsNewer reports whether a patch passes the version test against a row.
func (e *Edit) IsNewer(patch, row Row) bool {
	if e.Version.Compare == AnyVersion {
		return true
	}
	op := &e.Ops[e.Version.Op]
	offered, stored := Attr(patch.Attrs, op.Attr), op.filled(Attr(row.Attrs, op.Attr))
	return stored.Null() || offered.Int > stored.Int || offered.Int == stored.Int && e.Version.Compare == GreaterOrEqualVersion
}

// Applied returns the positions of the patches that applied, given Edited.Skipped in any order.
//
// If a key has several patches, those that an earlier one outranks cannot have applied. The versions
// of the others rise, so the ones that applied are the last of them, and the count says how many.
func (e *Edit) Applied(skipped []Key) []int {
	applied := make(map[Key]int, e.Patches.Len())
	for _, key := range skipped {
		applied[key]--
	}
	var candidates []int
	newest := make(map[Key]int, e.Patches.Len())
	for i, key := range e.Patches.Keys {
		applied[key]++
		if earlier, seen := newest[key]; !seen || e.IsNewer(e.Patches.Row(i), e.Patches.Row(earlier)) {
			newest[key] = i
			candidates = append(candidates, i)
		}
	}
	var positions []int
	for _, i := range slices.Backward(candidates) {
		if key := e.Patches.Keys[i]; applied[key] > 0 {
			applied[key]--
			positions = append(positions, i)
		}
	}
	slices.Reverse(positions)
	return positions
}

// Select returns the edit with only the patches of some keys.
func (e *Edit) Select(keep func(Key) bool) Edit {
	selected := *e
	selected.Patches = Rows{}
	for i, key := range e.Patches.Keys {
		if keep(key) {
			selected.Patches.Append(e.Patches.Row(i))
		}
	}
	return selected
}

// Idempotent reports whether applying the edit twice in a row is the same as applying it once.
func (e *Edit) Idempotent() bool {
	return e.Version.Compare == GreaterVersion || !slices.ContainsFunc(e.Ops, func(op FieldOp) bool { return op.Kind == AppendElements })
}

// Encode implements codec.Encoder.
func (e *Edit) Encode(w *codec.Writer) {
	e.Patches.Encode(w)
	w.Count(len(e.Ops))
	for _, op := range e.Ops {
		w.Uint(uint64(op.Attr))
		w.Byte(byte(op.Kind))
		w.Uint(uint64(op.Capacity))
		w.Bytes(op.Backfill)
	}
	w.Byte(byte(e.Version.Compare))
	w.Uint(uint64(e.Version.Op))
	w.Byte(byte(e.OnMissing))
}

// Decode implements codec.Decoder.
func (e *Edit) Decode(r *codec.Reader) {
	below := func(n uint64, limit int) int {
		if n >= uint64(limit) {
			r.Fail("an edit has a value that is out of range")
			return 0
		}
		return int(n)
	}
	e.Patches.Decode(r)
	e.Ops = make([]FieldOp, r.Count(4))
	for i := range e.Ops {
		e.Ops[i] = FieldOp{
			Attr: below(r.Uint(), 2*MaxFields), Kind: OpKind(below(uint64(r.Byte()), int(RemoveElements)+1)),
			Capacity: below(r.Uint(), MaxCapacity+1), Backfill: r.Bytes(),
		}
	}
	e.Version.Compare = VersionCompare(below(uint64(r.Byte()), int(GreaterOrEqualVersion)+1))
	e.Version.Op = below(r.Uint(), max(len(e.Ops), 1))
	e.OnMissing = OnMissing(below(uint64(r.Byte()), int(InsertMissing)+1))
	if e.Version.Compare != AnyVersion && len(e.Ops) == 0 {
		r.Fail("an edit tests a version that it does not set")
	}
}
