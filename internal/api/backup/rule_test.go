package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// twoClusters returns two clusters that share a place, and a backup of the first one's collection c.
func twoClusters(t *testing.T) (a, b *fakeCluster, first *Manifest) {
	w := newWorld(t)
	a, b = &fakeCluster{world: w, id: "a"}, &fakeCluster{world: w, id: "b"}
	a.create("c", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	return a, b, a.backUp("c")
}

func TestTheRule(t *testing.T) {
	type keys = []int64
	for name, story := range map[string]struct {
		held keys
		gaps string // the names of the collections whose deletes need consent
		play func(a, b *fakeCluster, first *Manifest) outcome
	}{
		"a relisted row stays, unless it is taken down again": {keys{8}, "", func(a, _ *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 7, 8)
			a.write("c", 7, 8)
			m := a.backUp("c")
			a.delete("c", 8)
			return a.restore(m, "c")
		}},
		"a relisted row stays in another cluster after its delete has expired": {nil, "c", func(a, b *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 7)
			a.backUp("c")
			a.expire()
			a.write("c", 7)
			return b.restore(a.backUp("c"), "c")
		}},
		"an earlier collection of the name removes nothing": {nil, "c", func(a, b *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 7)
			a.create("c", 7)
			return b.restore(a.backUp("c"), "c")
		}},
		"a failback keeps a row that was taken down before the failover, and listed again after it": {keys{8}, "c", func(a, b *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 7)
			b.restore(a.backUp("c"), "c")
			a.delete("c", 8)
			b.write("c", 7, 8)
			return a.restore(b.backUp("c"), "c")
		}},
		"a takedown that a rollback lost is repeated": {keys{7}, "", func(a, _ *fakeCluster, _ *Manifest) outcome {
			before := a.save()
			a.delete("c", 7)
			a.backUp("c")
			a.rollBack(before)
			return a.restore(a.backUp("c"), "c")
		}},
		"bug 247: the backup after an undone rollback copies what the one during it lacked": {keys{7}, "c", func(a, b *fakeCluster, _ *Manifest) outcome {
			before := a.save()
			a.delete("c", 7)
			after := a.save()
			a.rollBack(before)
			during := a.backUp("c")
			a.rollBack(after)
			a.backUp("c")
			return b.restore(during, "c")
		}},
		"bug 192: a copy that was lost before the backup counts only under its own name": {keys{7}, "", func(a, _ *fakeCluster, first *Manifest) outcome {
			before := a.save()
			a.restore(first, "copy")
			a.delete("copy", 7)
			a.backUp("copy")
			a.rollBack(before)
			m := a.backUp("c")
			if o := a.restore(m, "other"); len(o.held)+len(o.Gaps) > 0 {
				a.t.Errorf("under another name, rows %v are held, and the gaps are %v", o.held, o.Gaps)
			}
			return a.restore(a.backUp("other"), "copy")
		}},
		"a lost copy counts though the backup's clock was ahead, and its ID is used again": {keys{7}, "copy", func(a, _ *fakeCluster, _ *Manifest) outcome {
			now := a.now
			a.now = now.Add(100 * time.Hour)
			m := a.backUp("c")
			a.now = now
			before := a.save()
			a.restore(m, "copy")
			a.delete("copy", 7)
			a.backUp("copy")
			a.rollBack(before)
			a.restore(m, "copy")
			return a.restore(m, "other")
		}},
		"bug 186: a new collection with a lost one's ID and name": {keys{7}, "c", func(a, _ *fakeCluster, first *Manifest) outcome {
			a.rollBack(nil)
			a.create("c", 7)
			a.delete("c", 7)
			return a.restore(first, "other")
		}},
		"a copy that was ignored still counts under its own name": {keys{7}, "", func(a, _ *fakeCluster, first *Manifest) outcome {
			a.restore(first, "trial")
			a.delete("trial", 7)
			a.restore(first, "moved", "trial")
			return a.restore(a.backUp("moved"), "trial")
		}},
		"the backup's own list outlasts every record": {keys{7}, "copy", func(a, _ *fakeCluster, first *Manifest) outcome {
			a.restore(first, "copy")
			a.delete("copy", 7)
			a.drop("copy")
			a.place = blob.NewMemory()
			m := a.backUp("c")
			a.expire()
			return a.restore(m, "copy")
		}},
		"a lost list of known deletes needs consent": {keys{7}, "c", func(a, _ *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 7)
			a.write("c", 7)
			m := a.backUp("c")
			a.check(a.place.Delete(a.t.Context(), m.path(m.Known[0].Name)))
			return a.restore(m, "c")
		}},
		"bug 217: an ancestor needs consent even with no backup in the place": {nil, "?", func(_, b *fakeCluster, first *Manifest) outcome {
			b.restore(first, "copy")
			b.place = blob.NewMemory()
			b.restore(b.backUp("copy"), "second")
			return b.restore(b.backUp("second"), "third")
		}},
		"a retired cluster needs no consent": {keys{7}, "", func(a, b *fakeCluster, first *Manifest) outcome {
			a.delete("c", 7)
			a.backUp("c")
			a.check(Retire(a.t.Context(), a.place, "c", "a"))
			return b.restore(first, "c")
		}},
		"a later backup cancels a retirement": {nil, "c", func(a, b *fakeCluster, first *Manifest) outcome {
			a.check(Retire(a.t.Context(), a.place, "c", "a"))
			a.backUp("c")
			return b.restore(first, "c")
		}},
		"a retirement excuses no gap between backups": {nil, "c", func(a, b *fakeCluster, first *Manifest) outcome {
			a.delete("c", 7)
			a.expire()
			a.backUp("c")
			a.check(Retire(a.t.Context(), a.place, "c", "a"))
			return b.restore(first, "c")
		}},
		"an older manifest's positions stand in for its list": {keys{3, 4}, "", func(a, _ *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 0)
			a.create("c", 0, 1, 2, 3, 4)
			a.restore(a.backUp("c", asVersion2), "copy")
			a.delete("c", 1)
			a.write("c", 1)
			a.delete("copy", 2)
			m := a.backUp("c", asVersion2, func(m *Manifest) { m.Related = m.Related[1:] })
			a.delete("c", 3)
			a.delete("copy", 4)
			return a.restore(m, "c")
		}},
		"an older manifest missed the deletes in its quiet intervals": {keys{7}, "", func(a, _ *fakeCluster, _ *Manifest) outcome {
			a.delete("c", 6)
			a.write("c", 6)
			before, quietFrom := a.save(), a.now
			a.delete("c", 7)
			after := a.save()
			a.rollBack(before)
			during := a.backUp("c", asVersion2, func(m *Manifest) { m.Quiet = []takedown.Interval{{After: quietFrom, Through: m.Time}} })
			a.rollBack(after)
			return a.restore(during, "c")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			o := story.play(twoClusters(t))
			for i, name := range o.gapsIn {
				o.gapsIn[i] = cmp.Or(name, "?")
			}
			if !slices.Equal(o.held, story.held) || strings.Join(o.gapsIn, " ") != story.gaps {
				t.Errorf("rows %v should be held, with gaps in %q, but %v are, with the gaps %+v", story.held, story.gaps, o.held, o.Gaps)
			}
		})
	}
}

// Bugs 201 and 254. The drop is noted both by the backup and by the restore that made its collection.
func TestANoteOfADropHoldsOnlyWhileThatDropDoes(t *testing.T) {
	for version, edit := range map[int]func(*Manifest){2: asVersion2, 3: func(*Manifest) {}} {
		for _, then := range []string{"stays dropped", "comes back", "is dropped again", "loses its ID to another"} {
			for _, expired := range []bool{false, true} {
				a, b, first := twoClusters(t)
				without := a.save()
				a.restore(first, "copy")
				with := a.save()
				a.drop("copy")
				a.restore(first, "moved")
				m := a.backUp("moved", edit)
				switch then {
				case "comes back", "is dropped again":
					a.rollBack(with)
				case "loses its ID to another":
					a.rollBack(without)
					a.restore(first, "copy")
				}
				deletes := a.named("copy") != nil
				if deletes {
					a.delete("copy", 7)
				}
				if then == "is dropped again" {
					a.drop("copy")
				}
				if expired {
					a.expire()
				}
				o := a.restore(m, "new")
				if slices.Contains(o.held, 7) != (deletes && !expired) || slices.Contains(o.gapsIn, "copy") != (deletes && expired) {
					t.Errorf("version %d: the copy %s, its record has expired: %t, and %v are held with gaps in %v", version, then, expired, o.held, o.gapsIn)
				}
				if o := b.restore(m, "new"); !slices.Contains(o.gapsIn, "copy") {
					t.Errorf("version %d: the copy %s, and another cluster warns only of %v", version, then, o.gapsIn)
				}
			}
		}
	}
}

// unfetchable is a place in which one object cannot be fetched.
type unfetchable struct {
	blob.Store
	name string
}

func (s unfetchable) Get(ctx context.Context, name string) ([]byte, error) {
	if name == s.name {
		return nil, io.ErrUnexpectedEOF
	}
	return s.Store.Get(ctx, name)
}

// Bug 270. Only the other cluster's backup tells of that cluster and its takedown.
func TestARestoreFailsIfItCannotFetchAManifest(t *testing.T) {
	a, b, first := twoClusters(t)
	b.restore(first, "copy")
	b.delete("copy", 7)
	place := unfetchable{a.place, b.backUp("copy").path(manifestFile)}
	keys, err := a.sorted(a.models[first].keys).index()
	a.check(err)
	p := newPlan(a, place, first, keys, "new", Options{Until: hlc.Max})
	defer p.Close()
	if err := p.readDeletes(t.Context()); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("the restore went on without that backup: %v", err)
	}
}

func TestRandomHistoriesHoldEveryRowThatTheModelHolds(t *testing.T) {
	var restores, heldByModel, heldBesides int
	seeds := uint64(200)
	if testing.Short() {
		seeds = 30
	}
	for seed := range seeds {
		dice := rand.New(rand.NewPCG(seed, 0))
		a, b, first := twoClusters(t)
		backups, saved := []*Manifest{first}, map[*fakeCluster][][]fakeCollection{}
		for step := range 60 {
			c, name := []*fakeCluster{a, a, b}[dice.IntN(3)], []string{"c", "c", "k", "t"}[dice.IntN(4)]
			switch action := dice.IntN(12); {
			case action == 0:
				saved[c] = append(saved[c], c.save())
			case action == 1 && len(saved[c]) > 0 && seed%2 == 0:
				saved[c] = append(saved[c], c.save())
				c.rollBack(saved[c][dice.IntN(len(saved[c])-1)])
			case action < 3 || c.named(name) == nil:
				o := c.restore(backups[max(0, len(backups)-1-dice.IntN(3))], name)
				for _, key := range o.heldByModel {
					if !slices.Contains(o.held, key) {
						t.Fatalf("seed %d, step %d: the model holds %v, and the restore only %v", seed, step, o.heldByModel, o.held)
					}
				}
				restores++
				heldByModel += len(o.heldByModel)
				heldBesides += len(o.held) - len(o.heldByModel)
			case action < 6:
				backups = append(backups, c.backUp(name))
			case action < 9:
				c.delete(name, dice.Int64N(10))
			default:
				c.write(name, dice.Int64N(10), dice.Int64N(10), dice.Int64N(10))
			}
		}
	}
	t.Logf("In %d restores the model held %d rows, and the restores held %d more.", restores, heldByModel, heldBesides)
	if heldByModel == 0 || heldBesides > heldByModel/10 {
		t.Error("the restores hold too many rows that need not be held")
	}
}
