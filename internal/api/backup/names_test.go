package backup

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func (c *fakeCluster) rename(from, to string) {
	def := &c.named(from).def
	def.Name, def.Naming.FormerNames = to, append(slices.Clip(def.Naming.FormerNames), from)
}

// Bug 311. In each story row 7 is taken down under a name that moves.
func TestARestoreHoldsTheTakedownsOfANameThatMoved(t *testing.T) {
	for name, play := range map[string]func(a, b *fakeCluster, first *Manifest) outcome{
		"the name has become an alias": func(a, _ *fakeCluster, first *Manifest) outcome {
			a.drop("c")
			a.create("v2", 7).def.Naming.AllAliases = []string{"c"}
			a.delete("v2", 7)
			return a.restore(first, "copy")
		},
		"the catalog has forgotten the alias's move": func(a, _ *fakeCluster, _ *Manifest) outcome {
			a.named("c").def.Naming.AllAliases = []string{"live"}
			m := a.backUp("c")
			a.create("v9", 7).def.Naming.AllAliases = []string{"live"}
			a.delete("v9", 7)
			return a.restore(m, "copy")
		},
		"an alias's earlier holder is emptied, which holds nothing": func(a, _ *fakeCluster, first *Manifest) outcome {
			a.named("c").def.Naming.AllAliases = []string{"live"}
			a.create("v2", 7, 8).def.Naming = catalog.Naming{AllAliases: []string{"live"}, Predecessors: []catalog.GlobalID{first.subject().Root}}
			m := a.backUp("v2")
			a.delete("c", 7, 8)
			a.delete("v2", 7)
			return a.restore(m, "v2")
		},
		"only the next holder's backup has the delete": func(a, b *fakeCluster, first *Manifest) outcome {
			a.create("v2", 7).def.Naming.Predecessors = []catalog.GlobalID{first.subject().Root}
			a.backUp("v2")
			a.delete("v2", 7)
			a.backUp("v2")
			return b.restore(first, "c")
		},
		"bug 417: the next holder's first backup copies the earlier holder's deletes": func(a, b *fakeCluster, first *Manifest) outcome {
			a.delete("c", 7)
			a.create("v2").def.Naming.Predecessors = []catalog.GlobalID{first.subject().Root}
			a.backUp("v2")
			return b.restore(first, "c")
		},
		"a copy takes the name of its renamed original": func(a, _ *fakeCluster, first *Manifest) outcome {
			a.restore(first, "copy")
			a.delete("c", 7)
			a.rename("c", "old")
			return a.restore(a.backUp("copy"), "c")
		},
		"a copy takes the name of a renamed namesake": func(a, _ *fakeCluster, first *Manifest) outcome {
			a.restore(first, "copy")
			a.create("c", 7)
			a.delete("c", 7)
			a.rename("c", "old")
			return a.restore(a.backUp("copy"), "c")
		},
	} {
		t.Run(name, func(t *testing.T) {
			if o := play(twoClusters(t)); !slices.Equal(o.held, []int64{7}) {
				t.Errorf("%v are held", o.held)
			}
		})
	}
}

// Bug 414. The rows had already replaced the old collection's when that was emptied.
func TestEmptyingAReplacedCollectionHoldsNoRowInAnotherCluster(t *testing.T) {
	a, b, first := twoClusters(t)
	a.rename("c", "old")
	a.create("c", 7, 8).def.Naming.Predecessors = []catalog.GlobalID{first.subject().Root}
	a.delete("old", 7, 8)
	if o := b.restore(a.backUp("c"), "c"); len(o.held) > 0 {
		t.Errorf("%v are held", o.held)
	}
}
