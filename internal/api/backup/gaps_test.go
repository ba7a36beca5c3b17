package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// story has two clusters whose backups all have manifests of one version.
type story struct {
	*testing.T
	a, b  *fakeCluster
	first *Manifest
	edit  func(*Manifest)
}

func (s story) backUp(name string) *Manifest { return s.a.backUp(name, s.edit) }

// expect checks that a restore holds just row 7, and that a name's gaps begin at these times and never end.
func (s story) expect(o outcome, name string, gapsAfter ...hlc.Timestamp) {
	s.Helper()
	var got, want []takedown.Interval
	for _, gap := range o.Gaps {
		if gap.Name == name {
			got = append(got, gap.Interval)
		}
	}
	for _, after := range gapsAfter {
		want = append(want, takedown.Interval{After: after, Through: hlc.Max})
	}
	if !slices.Equal(o.held, []int64{7}) || !slices.Equal(got, want) {
		s.Errorf("row 7 should be held, with the gaps %v in %s, but %v are, with %v", want, name, o.held, got)
	}
}

// loseACopy restores m as a copy, takes row 7 down there, and backs that up. A rollback then loses the copy.
func (s story) loseACopy(m *Manifest) (last *Manifest) {
	before := s.a.save()
	s.a.restore(m, "copy")
	s.a.delete("copy", 7)
	last = s.backUp("copy")
	s.a.rollBack(before)
	return last
}

// An operator repeats the deletes of the interval that a warning gives, so that must be exact.
func TestRollbacksKeepTakedownsAndGiveExactGaps(t *testing.T) {
	for name, play := range map[string]func(story){
		"a lost copy": func(s story) {
			last := s.loseACopy(s.first)
			s.expect(s.a.restore(s.first, "c"), "copy", last.Time)
		},
		"a lost copy whose ID is used again": func(s story) {
			last := s.loseACopy(s.first)
			s.a.restore(s.first, "copy")
			s.expect(s.a.restore(s.first, "c"), "copy", last.Time)
		},
		"a lost copy of a backup whose clock was ahead": func(s story) {
			now := s.a.now
			s.a.now = now.Add(100 * time.Hour)
			m := s.backUp("c")
			s.a.now = now
			last := s.loseACopy(m)
			s.expect(s.a.restore(m, "other"), "copy", last.Time)
		},
		"a lost copy, after the backed-up one was lost too": func(s story) {
			before := s.a.save()
			s.a.restore(s.first, "new")
			m := s.backUp("new")
			s.a.rollBack(before)
			last := s.loseACopy(s.first)
			s.expect(s.a.restore(m, "other"), "copy", last.Time)
		},
		"a new collection with the lost original's ID and name": func(s story) {
			s.a.rollBack(nil)
			s.a.create("c", 7)
			s.a.delete("c", 7)
			s.expect(s.a.restore(s.first, "c"), "c", s.first.Time)
		},
		"the same, after a copy noted the original's drop": func(s story) {
			s.a.drop("c")
			s.a.restore(s.first, "c")
			m := s.backUp("c")
			s.a.rollBack(nil)
			s.a.create("c", 7)
			s.a.delete("c", 7)
			s.expect(s.a.restore(m, "c"), "copy")
		},
		"an earlier namesake that comes back": func(s story) {
			s.a.delete("c", 6)
			before := s.a.save()
			s.a.create("c", 6, 7)
			m := s.backUp("c")
			s.a.rollBack(before)
			s.a.delete("c", 7)
			s.expect(s.a.restore(m, "c"), "c", m.Time)
		},
		"another cluster learns of an undone drop": func(s story) {
			s.a.restore(s.first, "copy")
			before := s.a.save()
			s.a.drop("copy")
			m := s.backUp("c")
			s.a.rollBack(before)
			s.a.delete("copy", 7)
			seen := s.a.now
			s.backUp("c")
			s.expect(s.b.restore(m, "c"), "copy", seen)
		},
	} {
		for version, edit := range map[int]func(*Manifest){2: asVersion2, 3: func(*Manifest) {}} {
			t.Run(fmt.Sprintf("%s/version %d", name, version), func(t *testing.T) {
				w := newWorld(t)
				s := story{T: t, a: &fakeCluster{world: w, id: "a"}, b: &fakeCluster{world: w, id: "b"}, edit: edit}
				s.a.create("c", 6, 7, 8)
				s.first = s.backUp("c")
				play(s)
			})
		}
	}
}

// Bug 291.
func TestACopyThatReplacesItsOriginalKeepsEveryTakedownOfThatName(t *testing.T) {
	a, b, first := twoClusters(t)
	a.restore(first, "copy")
	a.create("c", 7, 8)
	a.delete("c", 7)
	a.backUp("c")
	m := a.backUp("copy")
	for _, c := range []*fakeCluster{a, b} {
		if held, elsewhere := c.restore(m, "c").held, c.restore(m, "other").held; !slices.Equal(held, []int64{7}) || len(elsewhere) > 0 {
			t.Errorf("cluster %s holds %v under the original's name, and %v under another", c.id, held, elsewhere)
		}
	}
}
