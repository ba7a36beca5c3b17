package keydir

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// world plays the coordinator and the query nodes, for one directory.
type world struct {
	*rand.Rand
	*directory
	now    time.Time
	view   *view.View
	rows   map[view.RegionID][]uint64 // in the newest view
	copies map[copyAt]*loadedCopy
	down   transport.Addr
	past   []moment
}

type copyAt struct {
	node   transport.Addr
	region view.RegionID
}

// loadedCopy has the rows that its region had when it was loaded, in an order of its
// own, and then those added since.
type loadedCopy struct {
	id   uint64
	rows []uint64
}

// moment is a view and where it has each key.
type moment struct {
	stamp uint64
	homes map[uint64]view.RegionID
}

const heldHere = protocol.Partitions(0xff00ff00ff00ff00)

var nodes = []transport.Addr{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}

func newWorld(seed uint64) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), directory: newDirectory(shape{heldHere, 2}), now: time.Unix(1, 0),
		view: &view.View{Frontier: 1}, rows: map[view.RegionID][]uint64{}, copies: map[copyAt]*loadedCopy{},
	}
	for range 30 {
		w.addRegion(w.view, nil)
	}
	return w
}

func (w *world) owners() []transport.Addr {
	order := w.Perm(len(nodes))
	return []transport.Addr{nodes[order[0]], nodes[order[1]]}
}

func (w *world) addRegion(v *view.View, rows []uint64) {
	v.LastRegion++
	v.Regions, w.rows[v.LastRegion] = append(v.Regions, view.Region{ID: v.LastRegion, Owners: w.owners()}), rows
}

func (w *world) addRow(r view.Region, hash uint64) {
	w.rows[r.ID] = append(w.rows[r.ID], hash)
	for _, node := range nodes {
		if c := w.copies[copyAt{node, r.ID}]; c != nil {
			c.rows = append(c.rows, hash)
		}
	}
}

// change publishes a view that moves a region, and may seal and compact.
func (w *world) change() {
	v := *w.view
	v.Number, v.Stamp, v.Regions = v.Number+1, w.Uint64(), slices.Clone(v.Regions)
	some := func() int { return w.IntN(len(v.Regions)) }
	v.Regions[some()].Owners = w.owners()
	if w.IntN(5) > 0 {
		v.Frontier++
		i := some()
		rows := w.rows[v.Regions[i].ID]
		delete(w.rows, v.Regions[i].ID)
		v.Regions = slices.Delete(v.Regions, i, i+1)
		w.addRegion(&v, slices.Clone(rows[len(rows)/4:]))
		for _, evicted := range rows[:len(rows)/4] {
			w.addRow(v.Regions[some()], evicted)
		}
		for range 10 {
			w.addRow(v.Regions[some()], w.Uint64()|8) // in a partition that is held
			if id := v.Regions[some()].ID; len(w.rows[id]) > 4 {
				w.rows[id] = w.rows[id][1:]
			}
		}
	}
	now := moment{v.Stamp, map[uint64]view.RegionID{}}
	for id, rows := range w.rows {
		for _, hash := range rows {
			now.homes[hash] = id
		}
	}
	w.view, w.past = &v, append(w.past[max(0, len(w.past)-8):], now)
}

// answer is a query node's, with room for so many rows.
func (w *world) answer(e errand, room int) (reply protocol.Keys) {
	for _, from := range e.ask.From {
		at := copyAt{e.to, from.Region}
		if w.copies[at] == nil {
			rows := slices.Clone(w.rows[from.Region])
			w.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			w.copies[at] = &loadedCopy{w.Uint64() | 1, rows}
		}
		c := w.copies[at]
		if from.Copy != c.id {
			from.Copy, from.Row = c.id, 0
		}
		hashes := c.rows[from.Row:][:min(room, len(c.rows)-int(from.Row))]
		room, from.Row = room-len(hashes), from.Row+uint32(len(hashes))
		reply.Regions = append(reply.Regions, protocol.RegionKeys{Bookmark: from, Hashes: hashes, Done: int(from.Row) == len(c.rows)})
	}
	return reply
}

func (w *world) round(faults bool) (whole bool) {
	w.now = w.now.Add(400 * time.Millisecond)
	for _, e := range w.plan(w.view, w.now) {
		reply := w.answer(e, 30)
		if faults && (e.to == w.down || w.IntN(50) == 0) {
			reply.Regions = nil
		} else if faults && w.IntN(50) == 0 {
			reply.Regions = reply.Regions[1:]
		}
		w.learn(w.view, e, reply, w.now)
	}
	whole = w.publish(w.view, w.now)
	w.sweep()
	return whole
}

// check returns how many of the recent views the directory answers for.
func (w *world) check(t *testing.T) (answered int) {
	for _, m := range w.past {
		if _, ok := w.find(m.stamp, nil); !ok {
			continue
		}
		answered++
		for hash, home := range m.homes {
			if regions, _ := w.find(m.stamp, []uint64{hash}); !slices.Contains(regions, home) {
				t.Fatalf("at view %d, %x is in region %d of view %x, but was sought in %v", w.view.Number, hash, home, m.stamp, regions)
			}
		}
	}
	return answered
}

func TestNoRegionThatHasAKeyIsLeftOut(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, answered := newWorld(seed), 0
			for range 400 {
				for range w.IntN(3) {
					w.change()
				}
				if w.IntN(8) == 0 { // One node restarts, and another may stop.
					maps.DeleteFunc(w.copies, func(at copyAt, _ *loadedCopy) bool { return at.node == w.down })
					w.down = append(nodes, "", "", "")[w.IntN(len(nodes)+3)]
				}
				w.round(true)
				answered += w.check(t)
			}
			if answered < 400 {
				t.Errorf("only %d answers were checked", answered)
			}
			for range 20 {
				w.round(false)
			}
			if !w.round(false) || w.check(t) != 1 {
				t.Fatal("the directory has not caught up, or answers for a view that has lapsed")
			}
			if len(w.names) > 4*len(w.view.Regions) {
				t.Errorf("%d slots have been needed for %d regions", len(w.names), len(w.view.Regions))
			}
			w.requireFewGuesses(t)
		})
	}
}

func (w *world) requireFewGuesses(t *testing.T) {
	var absent []uint64
	for range 1000 {
		absent = append(absent, w.Uint64()|8)
	}
	if regions, ok := w.find(w.view.Stamp, absent); !ok || len(regions) > 5 {
		t.Errorf("a thousand absent keys are sought in %v (%v)", regions, ok)
	}
	if _, ok := w.find(w.view.Stamp, []uint64{8, 0}); ok {
		t.Error("it answers for a partition that it does not hold")
	}
}

func TestKeysAreReadAgainAfterAViewIsUndone(t *testing.T) {
	w := newWorld(1)
	w.round(false)
	// The same frontier is sealed again, and a row lands in a region that lacked it.
	v := *w.view
	v.Number, v.Stamp, v.Reverted = 3, 3, 2
	clear(w.copies)
	w.addRow(v.Regions[0], 8)
	w.view, w.past = &v, []moment{{v.Stamp, map[uint64]view.RegionID{8: v.Regions[0].ID}}}
	if !w.round(false) || w.check(t) != 1 {
		t.Error("the directory does not answer for the new view")
	}
}

func TestEveryPartitionKeepsAHolderWhenAGatewayComesOrGoes(t *testing.T) {
	for n := 1; n < len(nodes); n++ {
		few, more := assign(nodes[:n]), assign(nodes[:n+1])
		for p := range few {
			if len(more[p]) != copies || !slices.Contains(more[p], few[p][0]) {
				t.Fatalf("partition %d goes from %v to %v", p, few[p], more[p])
			}
		}
	}
}

func TestAnOldDirectoryAnswersUntilItsSuccessorCan(t *testing.T) {
	var c kept
	stopped := map[shape]bool{}
	step := func(ideal shape, want ...shape) {
		t.Helper()
		c.reshape(ideal, func(s shape) *follower {
			return &follower{directory: newDirectory(s), stop: func() { stopped[s] = true }}
		})
		var got []shape
		for _, f := range c.followers {
			got = append(got, f.table.shape)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("for %v it keeps %v, want %v", ideal, got, want)
		}
	}
	warm := func(i int) { c.followers[i].publish(&view.View{}, time.Unix(1, 0)) }
	first, wider, deeper := shape{1, 0}, shape{3, 0}, shape{1, 2}
	step(first, first)
	warm(0)
	step(shape{1, 1}, first)
	step(wider, first, wider)
	step(first, first) // the gateway that left is back
	step(deeper, first, deeper)
	warm(1)
	step(deeper, deeper)
	if !stopped[first] || !stopped[wider] || stopped[deeper] {
		t.Errorf("stopped %v", stopped)
	}
}
