package fuzz

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// model is the history of one collection. Calls overlap and reads may be stale, so a
// read can have several right answers. The model keeps every version of every row with
// the times of its call, and works out which versions a read was allowed to see.
//
// Callers only queue their writes and checks. The worker runs them in verify, at a
// moment when no write is in flight, so the model never holds an unfinished call.
type model struct {
	name string
	spec *spec

	// Only the worker uses these.
	rows    map[any][]*version // by key
	changes []settingsChange
	bans    []*keyBan
	// doubtful is when the first insert was sent that has auto IDs and an unknown outcome.
	// Its keys are not known, so later answers cannot be judged.
	doubtful time.Duration

	writing sync.RWMutex // shared by the writes in flight

	mu      sync.Mutex // guards the rest
	writes  []queuedWrite
	checks  []func() error
	autoIDs []any // every key that the server has chosen
}

type version struct {
	row       object
	call      *outcome
	deletions []deletion
}

// deletion is a delete that did, or may have, come after a version.
type deletion struct {
	call    *outcome
	certain bool
}

// settings is the part of a collection's definition that can change.
type settings struct {
	metric            string
	indexes           map[string]index // by name
	released, dropped bool
}

type index struct{ field, kind string }

func (s settings) clone() settings {
	s.indexes = maps.Clone(s.indexes)
	return s
}

type settingsChange struct {
	settings
	call *outcome
}

func newModel(name string, s *spec) *model {
	initial := settingsChange{settings{metric: "L2", indexes: map[string]index{}}, &outcome{}}
	return &model{name: name, spec: s, rows: map[any][]*version{}, changes: []settingsChange{initial}, doubtful: math.MaxInt64}
}

func (m *model) settings() settings { return m.changes[len(m.changes)-1].settings }

// writeKind orders queued writes, since each kind must know of those before it that it raced.
type writeKind int

const (
	putRows writeKind = iota
	deleteKeys
	deleteMatching
)

type queuedWrite struct {
	call  *outcome
	kind  writeKind
	apply func(*outcome) error
}

func (m *model) enqueue(o *outcome, kind writeKind, apply func(*outcome) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.writes = append(m.writes, queuedWrite{o, kind, apply})
}

func (m *model) expect(check func() error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.checks = append(m.checks, check)
}

// backlogged reports whether the queued checks will take a good part of a second.
func (m *model) backlogged() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.checks)*m.spec.keyspace > 100_000
}

// verify applies the queued writes, and then runs the queued checks.
func (m *model) verify() error {
	m.writing.Lock()
	m.mu.Lock()
	writes, checks := m.writes, m.checks
	m.writes, m.checks = nil, nil
	m.mu.Unlock()
	m.writing.Unlock()

	slices.SortStableFunc(writes, func(a, b queuedWrite) int { return cmp.Compare(a.kind, b.kind) })
	for _, w := range writes {
		if w.call.err != nil && codeOf(w.call.err) != codeUnknown {
			continue // A refused write must have changed nothing.
		}
		if err := w.apply(w.call); err != nil {
			return fmt.Errorf("%v\n%w", w.call, err)
		}
	}
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// explain looks for settings, among those in force at some time during a call, under
// which its outcome is right.
func (m *model) explain(o *outcome, needsLoad bool, check func(*outcome, settings) error) error {
	var wrong []error
	for i, s := range m.changes {
		if s.call.sent > o.ended || i+1 < len(m.changes) && m.changes[i+1].call.ended < o.sent {
			continue
		}
		var want int32
		if s.dropped {
			want = codeNoCollection
		} else if s.released && needsLoad {
			want = codeReleased
		}
		var err error
		switch {
		case s.dropped && codeOf(o.err) == codeUnknown && !needsLoad && o.sent < s.call.ended:
			// A write that races a drop may have been applied on some shards.
		case !s.dropped && !needsLoad && isDelayed(o.err):
		case !s.dropped && !needsLoad && absentFields(o.err) != nil: // checkAbsent judges it.
		case !s.dropped && !needsLoad && isBanned(o.err): // checkBans judges it.
		case want != 0 && codeOf(o.err) != want:
			err = fmt.Errorf("the call should have failed with code %d", want)
		case want == 0 && o.err != nil:
			err = errors.New("unexpected error")
		case want == 0 && o.ended < m.doubtful:
			err = check(o, s.settings)
		}
		if err == nil {
			return nil
		}
		wrong = append(wrong, err)
	}
	return fmt.Errorf("%v\n%w", o, errors.Join(wrong...))
}

// window says which writes a read must see, and which it may.
type window struct {
	// It must see those that ended before from, or have a timestamp of at most
	// snapshot. It cannot see those sent after to.
	from, to time.Duration
	snapshot uint64
	// Deletes may hide rows from an older snapshot, so they have bounds of their own.
	deletesFrom, deletesTo time.Duration
}

// strong returns the window of a call that reflects every write acknowledged before it.
func strong(o *outcome) window {
	return window{from: o.sent, to: o.ended, deletesFrom: o.sent, deletesTo: o.ended}
}

func (w window) mustSee(o *outcome) bool {
	return o.err == nil && (o.ended < w.from || o.timestamp != 0 && o.timestamp <= w.snapshot)
}

// visible returns the versions of a row that a read may see, and whether it may see none.
func (w window) visible(versions []*version) (possible []*version, absent bool) {
	replaced := time.Duration(-1) // versions that ended before this are overwritten
	for _, v := range versions {
		if w.mustSee(v.call) {
			replaced = max(replaced, v.call.sent)
		}
	}
	absent = replaced < 0
	for _, v := range versions {
		if v.call.ended < replaced || v.call.sent > w.to {
			continue
		}
		hidden := false
		for _, d := range v.deletions {
			absent = absent || d.call.sent <= w.deletesTo
			hidden = hidden || d.certain && (w.mustSee(d.call) || d.call.ended < w.deletesFrom)
		}
		if !hidden {
			possible = append(possible, v)
		}
	}
	return possible, absent
}

// candidate is a key that a read may return.
type candidate struct {
	key      any
	versions []*version // those that it may see, and that pass its filter
	certain  bool       // one of them is sure to be there
}

func (m *model) candidates(w window, f filter) (list []candidate) {
	for key, versions := range m.rows {
		possible, absent := w.visible(versions)
		all := len(possible)
		possible = slices.DeleteFunc(possible, func(v *version) bool { return !f.passes(v.row) })
		if len(possible) > 0 {
			list = append(list, candidate{key, possible, !absent && len(possible) == all})
		}
	}
	return list
}

// put adds a version for each key. Of several rows with one key, the last wins.
func (m *model) put(o *outcome, rows []object) {
	for _, row := range rows {
		key := row[keyField]
		versions := m.rows[key]
		if last := len(versions) - 1; last >= 0 && versions[last].call == o {
			versions[last].row = row
		} else {
			m.rows[key] = append(versions, &version{row: row, call: o})
		}
	}
}

// markDeleted records a delete on the versions that it may have followed.
func markDeleted(o *outcome, versions []*version, certain bool) {
	for _, v := range versions {
		gone := slices.ContainsFunc(v.deletions, func(d deletion) bool { return d.certain && d.call.ended < o.sent })
		if !gone && v.call.sent <= o.ended {
			v.deletions = append(v.deletions, deletion{o, certain && o.err == nil && v.call.ended < o.sent})
		}
	}
}

// deleteMatching records a delete by filter, and returns the least and the most rows
// that it can have removed. A row must go if every version that the call could meet
// matches, and must stay if none does.
func (m *model) deleteMatching(o *outcome, f filter) (least, most int) {
	for _, c := range m.candidates(strong(o), f) {
		versions := m.rows[c.key]
		possible, _ := strong(o).visible(versions)
		certain := len(possible) == len(c.versions)
		newest := slices.Index(versions, c.versions[len(c.versions)-1])
		markDeleted(o, versions[:newest+1], certain)
		most++
		if c.certain {
			least++
		}
	}
	return least, most
}

// history describes the last writes of a key, for a failure's message.
func (m *model) history(key any) string {
	var text strings.Builder
	versions := m.rows[key]
	fmt.Fprintf(&text, "key %#v has had %d versions", key, len(versions))
	for _, v := range versions[max(0, len(versions)-4):] {
		fmt.Fprintf(&text, "\n  %s\n    written by %v", describeRow(v.row), v.call)
		for _, d := range v.deletions {
			fmt.Fprintf(&text, "\n    deleted (certainly: %v) by %v", d.certain, d.call)
		}
	}
	return text.String()
}

func describeRow(row object) string {
	scalars := maps.Clone(row)
	delete(scalars, vectorField)
	return fmt.Sprintf("%.500s %.150s", encodeJSON(scalars), encodeJSON(row[vectorField]))
}
