package backup

import (
	"slices"
	"testing"
)

// In each story row 7 is taken down in a collection that the cluster then forgets.
func TestATakedownInAForgottenCollectionIsHeldOrNeedsConsent(t *testing.T) {
	forget := func(c *fakeCluster, name string) {
		c.drop(name)
		c.forgotten = c.now
	}
	takeDownInACopy := func(c *fakeCluster, m *Manifest) {
		c.restore(m, "copy")
		c.delete("copy", 7)
		c.drop("copy")
	}
	for name, story := range map[string]struct {
		play          func(c *fakeCluster, first *Manifest) outcome
		held, consent bool
	}{
		"no backup saw it": {consent: true, play: func(c *fakeCluster, first *Manifest) outcome {
			takeDownInACopy(c, first)
			forget(c, "copy")
			c.backUp("c")
			return c.restore(first, "c")
		}},
		"a later backup saw it": {held: true, play: func(c *fakeCluster, first *Manifest) outcome {
			takeDownInACopy(c, first)
			dropped := c.now
			c.backUp("c")
			c.forgotten = dropped
			return c.restore(first, "c")
		}},
		"it was dropped before the backup": {play: func(c *fakeCluster, first *Manifest) outcome {
			takeDownInACopy(c, first)
			dropped := c.now
			m := c.backUp("c")
			c.forgotten = dropped
			return c.restore(m, "c")
		}},
		"it was forgotten before the backup": {play: func(c *fakeCluster, first *Manifest) outcome {
			takeDownInACopy(c, first)
			c.backUp("c")
			forget(c, "copy")
			return c.restore(c.backUp("c"), "c")
		}},
		"a copy replaces its forgotten original": {consent: true, play: func(c *fakeCluster, first *Manifest) outcome {
			c.restore(first, "copy")
			c.delete("c", 7)
			forget(c, "c")
			return c.restore(c.backUp("copy"), "c")
		}},
		"the target is the name of a forgotten copy": {consent: true, play: func(c *fakeCluster, first *Manifest) outcome {
			takeDownInACopy(c, first)
			forget(c, "copy")
			return c.restore(c.backUp("c"), "copy")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &fakeCluster{world: newWorld(t), id: "a"}
			c.create("c", 7, 8)
			o := story.play(c, c.backUp("c"))
			if slices.Equal(o.held, []int64{7}) != story.held || (len(o.Gaps) > 0) != story.consent {
				t.Errorf("%v are held, with the gaps %+v", o.held, o.Gaps)
			}
		})
	}
}
