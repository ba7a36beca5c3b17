package shard

import (
	"encoding/binary"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// idTable gives the time of the write that has a retry ID. A busy shard remembers some 300,000, so every use
// misses the cache. Unlike a map it can be prefetched. It is many small tables, so that resizing one is quick.
// The zero value is empty.
type idTable struct{ parts [64]idPart }

// idPart is open-addressed with linear probing. Its length is a power of two, and a quarter or more is empty.
type idPart struct {
	slots []idSlot
	used  int
}

// idSlot is empty if its time is zero.
type idSlot struct {
	id   [16]byte
	time hlc.Timestamp
}

const (
	minIDSlots = 4
	// expectedIDs is the most that are worth prefetching at once.
	expectedIDs = 256
)

// scatterID is seeded, since clients choose their IDs.
func scatterID(id [16]byte) uint64 {
	return codec.Mix(codec.Mix(binary.LittleEndian.Uint64(id[:])^slotSeed) + binary.LittleEndian.Uint64(id[8:]))
}

func (t *idTable) partOf(id [16]byte) *idPart { return &t.parts[scatterID(id)%uint64(len(t.parts))] }

func (p *idPart) home(id [16]byte) int { return int(scatterID(id)>>32) & (len(p.slots) - 1) }

// find returns the position of the slot that has an ID, or else of the empty one that would. There must be slots.
func (p *idPart) find(id [16]byte) int {
	at := p.home(id)
	for p.slots[at].time != 0 && p.slots[at].id != id {
		at = (at + 1) & (len(p.slots) - 1)
	}
	return at
}

// expect starts to fetch an ID's slot.
func (t *idTable) expect(id [16]byte) {
	if p := t.partOf(id); p.used > 0 {
		kernel.PrefetchValue(&p.slots[p.home(id)])
	}
}

// get returns an ID's time, or zero.
func (t *idTable) get(id [16]byte) hlc.Timestamp {
	p := t.partOf(id)
	if p.used == 0 {
		return 0
	}
	return p.slots[p.find(id)].time
}

// put sets an ID's time, which is not zero.
func (t *idTable) put(id [16]byte, time hlc.Timestamp) {
	p := t.partOf(id)
	if 4*(p.used+1) > 3*len(p.slots) {
		p.resize(max(2*len(p.slots), minIDSlots))
	}
	slot := &p.slots[p.find(id)]
	if slot.time == 0 {
		p.used++
	}
	*slot = idSlot{id, time}
}

// remove forgets an ID, unless a later write has given it another time.
func (t *idTable) remove(id [16]byte, time hlc.Timestamp) {
	p := t.partOf(id)
	if p.used == 0 {
		return
	}
	hole, mask := p.find(id), len(p.slots)-1
	if held := p.slots[hole].time; held == 0 || held != time {
		return
	}
	for at := (hole + 1) & mask; p.slots[at].time != 0; at = (at + 1) & mask {
		if (at-p.home(p.slots[at].id))&mask >= (at-hole)&mask { // Its probe passed the hole.
			p.slots[hole], hole = p.slots[at], at
		}
	}
	p.slots[hole] = idSlot{}
	p.used--
	if len(p.slots) > minIDSlots && 8*p.used < len(p.slots) {
		p.resize(len(p.slots) / 2)
	}
}

func (p *idPart) resize(slots int) {
	old := p.slots
	p.slots = make([]idSlot, slots)
	for _, slot := range old {
		if slot.time != 0 {
			p.slots[p.find(slot.id)] = slot
		}
	}
}
