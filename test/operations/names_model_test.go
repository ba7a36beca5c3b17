package operations

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
)

// modelKeys is how many rows a collection begins with. Each key is banned in one call at most.
const modelKeys = 60

// banState only rises, so two histories of a key merge by their maximum.
type banState int

const (
	neverBanned banState = iota
	inForce
	lifted
)

type modelCollection struct {
	name string
	rows rows
	bans [modelKeys]banState
}

// modelCluster says what each name of a real cluster must show.
type modelCluster struct {
	*site
	holders map[string]*modelCollection
	free    map[string][modelKeys]banState
}

func (m *modelCluster) leave(name string) {
	m.free[name] = m.holders[name].bans
	delete(m.holders, name)
}

func (m *modelCluster) take(name string, c *modelCollection) {
	for key, state := range m.free[name] {
		c.bans[key] = max(c.bans[key], state)
	}
	for key := range c.rows {
		if c.bans[key] == inForce {
			m.t.Fatalf("%s has passed to a row of the banned key %d", name, key)
		}
	}
	m.holders[name] = c
}

// pass gives a name to c. If that is refused, it must be for rows of c whose keys the name has banned, which it then deletes.
func (m *modelCluster) pass(name string, c *modelCollection, move func() error) {
	err := move()
	if err == nil {
		return
	}
	_, list, refused := strings.Cut(err.Error(), " in all: ")
	if !refused {
		m.t.Fatal(err)
	}
	bans, holder := m.free[name], m.holders[name]
	if holder != nil {
		bans = holder.bans
	}
	for text := range strings.SplitSeq(list, ", ") {
		key, err := strconv.ParseInt(text, 10, 64)
		m.check(err)
		_, live := c.rows[key]
		if holder != nil {
			_, shown := holder.rows[key]
			live = live && !shown
		}
		if !live || bans[key] == neverBanned {
			m.t.Fatalf("key %d is no reason to refuse %s", key, name)
		}
		m.delete(c.name, key)
		delete(c.rows, key)
	}
	m.check(move())
}

// relist writes every key that is not banned.
func (m *modelCluster) relist(c *modelCollection) {
	var batch []client.Row[int64]
	for key := range int64(modelKeys) {
		if c.bans[key] != inForce {
			batch, c.rows[key] = append(batch, row(key, 0)), 0
		}
	}
	_, err := m.open(c.name).Insert(m.t.Context(), batch...)
	m.check(err)
}

func (m *modelCluster) dropWithAliases(c *modelCollection) {
	for _, name := range slices.Sorted(maps.Keys(m.holders)) {
		if m.holders[name] == c && name != c.name {
			m.check(m.client.DropAlias(m.t.Context(), name))
			m.leave(name)
		}
	}
	m.drop(c.name)
	m.leave(c.name)
}

// checkRestore restores a backup of c under a new name. It must have no row that c lacks, and all that c has unless it fails with a warning.
// With release, that copy then deletes every key, so a second restore must hold every row, and a release must bring back the same ones.
func checkRestore(to *site, c *modelCollection, name, place, as string, release bool) {
	restore := func(as string, flags ...string) []string {
		return append([]string{"restore", name, place, "--as", as, "--accept-missing-takedowns"}, flags...)
	}
	out, err := to.try(restore(as)...)
	to.says(out, "Restored "+as)
	defer checkBansAndDrop(to, c, as)
	if err != nil {
		to.says(out, "in a related collection")
		return
	}
	to.expect(as, c.rows)
	to.says(out, fmt.Sprintf(" %d were restored", len(c.rows)))
	if !release {
		return
	}
	again := as + "_again"
	var every []int64
	for key := range int64(modelKeys) {
		every = append(every, key)
	}
	to.delete(as, every...)
	to.exits(heldForOthers, restore(again)...)
	to.expect(again, rows{})
	takenDown := slices.Max(slices.Collect(maps.Keys(c.rows)))
	to.delete(again, takenDown)
	to.run(restore(again, "--release-deleted-in", as)...)
	to.expect(again, c.rows.less(takenDown))
	checkBansAndDrop(to, c, again)
}

func checkBansAndDrop(to *site, c *modelCollection, as string) {
	for key, state := range c.bans {
		if state == inForce {
			to.expectBanned(to.open(as), int64(key))
		}
	}
	to.drop(as)
}

func TestRandomHistoriesOfNamesLoseNoRowAndFreeNoBan(t *testing.T) {
	t.Parallel()
	first, second := start(t, small), start(t, small)
	for seed := range uint64(3) {
		m := &modelCluster{first, map[string]*modelCollection{}, map[string][modelKeys]banState{}}
		dice, place, nextKey, ctx := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), int64(0), t.Context()
		pick := func() string { return fmt.Sprintf("n%d_%d", seed, dice.IntN(5)) }
		for step := range 80 {
			name, other, action := pick(), m.holders[pick()], dice.IntN(8)
			c := m.holders[name]
			t.Logf("seed %d, step %d: action %d on %s", seed, step, action, name)
			switch {
			case c == nil && other == nil:
				m.create(name)
				m.take(name, &modelCollection{name: name, rows: rows{}})
				m.relist(m.holders[name])
			case c == nil && action < 4:
				m.pass(name, other, func() error { return m.client.CreateAlias(ctx, name, other.name) })
				m.take(name, other)
			case c == nil:
				m.pass(name, other, func() error { return m.client.Rename(ctx, other.name, name) })
				m.take(name, other)
				m.leave(other.name)
				other.name = name
			case action < 2:
				m.run("ban", name, fmt.Sprint(nextKey), "--reason", "counterfeit")
				c.bans[nextKey] = inForce
				delete(c.rows, nextKey)
				nextKey++
			case action == 2 && slices.Contains(c.bans[:], inForce):
				key := slices.Index(c.bans[:], inForce)
				m.run("unban", name, fmt.Sprint(key), "--reason", "appeal")
				c.bans[key] = lifted
				m.relist(c)
			case action < 5:
				m.run("backup", name, place)
				checkRestore([]*site{first, second}[step%2], c, name, place, fmt.Sprintf("copy%d_%d", seed, step), step%3 == 0)
			case name == c.name:
				m.dropWithAliases(c)
			case other != nil:
				m.pass(name, other, func() error { return m.client.AlterAlias(ctx, name, other.name) })
				m.leave(name)
				m.take(name, other)
			default:
				m.check(m.client.DropAlias(ctx, name))
				m.leave(name)
			}
			for name, c := range m.holders {
				m.expect(name, c.rows)
			}
		}
	}
}
