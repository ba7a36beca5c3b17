package checker

import (
	"slices"
	"time"
)

// editedKey is what was asked of one key, which is inserted once at most.
type editedKey struct {
	// These are when its insert was acknowledged, and when a takedown was first sent and first acknowledged. Any may be never.
	listed, takedownSent, takenDown time.Duration
	edits                           []*Call // that wrote it, or may have
}

func (c *Call) wrote(key int64) bool { return slices.Contains(c.Written, key) }

// checkEdits holds an episode to promise 16.
func checkEdits(calls []*Call) []Violation {
	keys := map[int64]*editedKey{}
	for _, c := range calls {
		for _, key := range c.Keys {
			if keys[key] == nil {
				keys[key] = &editedKey{listed: never, takedownSent: never, takenDown: never}
			}
			keys[key].note(key, c)
		}
	}
	var f findings
	for _, c := range calls {
		for _, row := range c.Rows {
			if k := keys[row.Key]; k != nil {
				f.checkEditedRow(c, row, k)
			}
		}
		if c.Kind != Edit || c.Outcome != OK {
			continue
		}
		for _, key := range c.Keys {
			switch k := keys[key]; {
			case c.wrote(key) && k.takenDown < c.Sent:
				f.report(SafeEdits, c, "wrote key %d, whose takedown was acknowledged at %v", key, k.takenDown)
			case !c.wrote(key) && k.listed < c.Sent && c.Returned < k.takedownSent:
				f.report(SafeEdits, c, "skipped key %d, which has a row", key)
			}
		}
	}
	return f.violations
}

func (k *editedKey) note(key int64, c *Call) {
	acknowledged := time.Duration(never)
	if c.Outcome == OK {
		acknowledged = c.Returned
	}
	switch {
	case c.Outcome == Refused:
	case c.Kind == Insert:
		k.listed = acknowledged
	case c.Kind == Delete || c.Kind == Ban:
		k.takedownSent, k.takenDown = min(k.takedownSent, c.Sent), min(k.takenDown, acknowledged)
	case c.Kind == Edit && (c.Outcome == Unknown || c.wrote(key)):
		k.edits = append(k.edits, c)
	}
}

// checkEditedRow treats each field as a register of its own, which no edit of another field may disturb.
func (f *findings) checkEditedRow(read *Call, row Row, k *editedKey) {
	if k.takenDown < read.Sent {
		f.report(SafeEdits, read, "returned key %d, whose takedown was acknowledged at %v", row.Key, k.takenDown)
	}
	for i, field := range editedFields {
		settled := time.Duration(-1) // when the value that was read had surely been written
		if version := row.Edited[i]; version != 0 {
			j := slices.IndexFunc(k.edits, func(e *Call) bool { return e.Field == field && e.Version == version && e.Sent <= read.Returned })
			if j < 0 {
				f.report(SafeEdits, read, "has %s = %d for key %d, which no edit wrote", field, version, row.Key)
				continue
			}
			if k.edits[j].Outcome != OK {
				continue
			}
			settled = k.edits[j].Returned
		}
		for _, e := range k.edits {
			if e.Field == field && e.Outcome == OK && settled < e.Sent && e.Returned < read.Sent-read.staleness() {
				f.report(SafeEdits, read, "has %s = %d for key %d, and so has lost %v", field, row.Edited[i], row.Key, e)
				break
			}
		}
	}
}

// withoutEdits returns the calls that the rules for rows can judge, since an edit changes neither a row's version nor whether it exists.
func withoutEdits(calls []*Call) []*Call {
	return slices.DeleteFunc(bansAsDeletes(calls), func(c *Call) bool { return c.Kind == Edit })
}
