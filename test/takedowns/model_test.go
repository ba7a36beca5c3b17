package takedowns

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// moment is the number of a step.
type moment int

// value is what a read shows of a row. No two writes have the same version, unless one copies the other.
type value struct{ version, seller int64 }

// row is a live row or, if it is zero, the lack of one.
type row struct {
	value
	// wanted is the last moment at which a writer is known to have wanted the row live: its listing, or the reading of
	// the data that it was copied from. An edit and a restore keep it. A takedown at any later moment overrules the row.
	wanted moment
}

type rows map[int64]row

// moments has the time of something for each key.
type moments map[int64]moment

type collection struct {
	name      string
	rows      rows
	names     map[string]bool // all that it has had
	deleted   moments         // by a caller, in this collection
	removed   moments         // that, or in any other way
	successor *collection     // to which it forwards takedowns
	declared  bool            // it has been some collection's successor
	served    bool            // it has had a name that the application uses
	backup    *backup         // from which it was restored, or nil
}

// model is what the cluster must show.
type model struct {
	now     moment
	all     []*collection // dropped ones too
	holders map[string]*collection
	// down has each name's keys that were taken down and have not been listed again, and banned those that never may be.
	down, banned map[string]moments
}

func newModel() *model {
	return &model{holders: map[string]*collection{}, down: map[string]moments{}, banned: map[string]moments{}}
}

func (m *model) add(name string) *collection {
	c := &collection{name: name, rows: rows{}, names: map[string]bool{}, deleted: moments{}, removed: moments{}}
	m.all = append(m.all, c)
	m.give(name, c)
	return c
}

func (m *model) give(name string, c *collection) {
	m.holders[name], c.names[name] = c, true
	if m.down[name] == nil {
		m.down[name], m.banned[name] = moments{}, moments{}
	}
}

// live returns the collections that exist, oldest first.
func (m *model) live() []*collection {
	return slices.DeleteFunc(slices.Clone(m.all), func(c *collection) bool { return m.holders[c.name] != c })
}

func (m *model) namesOf(c *collection) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.holders)), func(name string) bool { return m.holders[name] != c })
}

// takeDown records an acknowledged takedown under each of a collection's names.
func (m *model) takeDown(want expectation, c *collection, keys []int64, ban bool) {
	for _, key := range keys {
		want.must(c, key, row{})
		c.deleted[key], c.removed[key] = m.now, m.now
		for _, name := range m.namesOf(c) {
			m.down[name][key] = m.now
			if ban {
				m.banned[name][key] = m.now
			}
		}
		if c.successor != nil {
			want.must(c.successor, key, row{})
			c.successor.removed[key] = m.now
		}
	}
}

// everBanned reports whether a key was banned under any name. Bans spread with names and restores, which test/operations checks.
func (m *model) everBanned(key int64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(m.banned)), func(bans moments) bool { return bans[key] != 0 })
}

// removedAfter reports whether any collection has lost a key since some moment.
func (m *model) removedAfter(key int64, since moment) bool {
	return slices.ContainsFunc(m.all, func(c *collection) bool { return c.removed[key] > since })
}

// expectation lists what a step may leave of each row. One that it does not list must not change.
type expectation map[place][]row

type place struct {
	in  *collection
	key int64
}

func (e expectation) options(c *collection, key int64) []row {
	if options, listed := e[place{c, key}]; listed {
		return options
	}
	return []row{c.rows[key]}
}

// must makes r the only outcome.
func (e expectation) must(c *collection, key int64, r row) { e[place{c, key}] = []row{r} }

// may adds r to the outcomes.
func (e expectation) may(c *collection, key int64, r row) {
	e[place{c, key}] = append(e.options(c, key), r)
}

// accept checks what each name shows after a step, and makes that the model's state.
func (m *model) accept(want expectation, shown map[string]map[int64]value) error {
	var faults []error
	for _, c := range m.live() {
		faults = append(faults, m.acceptRows(want, c, shown[c.name])...)
	}
	for _, name := range slices.Sorted(maps.Keys(m.holders)) {
		c := m.holders[name]
		if !maps.Equal(shown[name], shown[c.name]) {
			faults = append(faults, fmt.Errorf("%s does not show the rows of %s: %v", name, c.name, shown[name]))
		}
		for _, key := range slices.Sorted(maps.Keys(c.rows)) {
			switch r := c.rows[key]; {
			case m.banned[name][key] != 0:
				faults = append(faults, fmt.Errorf("%s shows key %d, which it banned at step %d", name, key, m.banned[name][key]))
			case m.down[name][key] > r.wanted:
				faults = append(faults, fmt.Errorf("%s shows key %d as of step %d, though it was taken down at step %d", name, key, r.wanted, m.down[name][key]))
			default:
				delete(m.down[name], key)
			}
		}
	}
	return errors.Join(faults...)
}

func (m *model) acceptRows(want expectation, c *collection, shown map[int64]value) (faults []error) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(shown)), maps.Keys(c.rows))
	for p := range want {
		if p.in == c {
			keys = append(keys, p.key)
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		options := want.options(c, key)
		matches := slices.DeleteFunc(slices.Clone(options), func(r row) bool { return r.value != shown[key] })
		switch {
		case len(matches) == 0:
			faults = append(faults, fmt.Errorf("key %d of %s is %v, and should be one of %v", key, c.name, row{value: shown[key]}, options))
		case shown[key] != value{}:
			c.rows[key] = row{shown[key], max(c.rows[key].wanted, matches[len(matches)-1].wanted)}
		case c.rows[key] != row{}:
			delete(c.rows, key)
			c.removed[key] = m.now
		}
	}
	return faults
}

func (r row) String() string {
	if r.value == (value{}) {
		return "absent"
	}
	return fmt.Sprintf("v%d/seller%d", r.version, r.seller)
}

func TestTheModelNoticesEachKindOfFault(t *testing.T) {
	first, second := value{1, 1}, value{2, 1}
	for name, test := range map[string]struct {
		ban   bool
		may   row // of key 1, after its takedown
		shown map[int64]value
		sound bool
	}{
		"nothing changes":           {shown: map[int64]value{2: second}, sound: true},
		"a new listing":             {may: row{first, 3}, shown: map[int64]value{1: first, 2: second}, sound: true},
		"an older copy returns":     {may: row{first, 1}, shown: map[int64]value{1: first, 2: second}},
		"a banned key is listed":    {ban: true, may: row{first, 3}, shown: map[int64]value{1: first, 2: second}},
		"a row returns by itself":   {shown: map[int64]value{1: first, 2: second}},
		"a live row is lost":        {shown: map[int64]value{}},
		"a live row changes itself": {shown: map[int64]value{2: first}},
	} {
		m, want := newModel(), expectation{}
		c := m.add("c")
		c.rows, m.now = rows{1: {first, 1}, 2: {second, 1}}, 2
		m.takeDown(want, c, []int64{1}, test.ban)
		if err := m.accept(want, map[string]map[int64]value{"c": {2: second}}); err != nil {
			t.Fatal(err)
		}
		m.now, want = 3, expectation{}
		want.may(c, 1, test.may)
		if err := m.accept(want, map[string]map[int64]value{"c": test.shown}); (err == nil) != test.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}
