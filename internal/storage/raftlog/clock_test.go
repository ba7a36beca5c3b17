package raftlog

import (
	"container/heap"
	"time"
)

func (c *cluster) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.rand.Int64N(int64(limit) + 1))
}

func (c *cluster) after(wait time.Duration, do func()) {
	c.serial++
	heap.Push(&c.events, event{at: c.now + wait, serial: c.serial, do: do})
}

// within runs until done holds, and reports whether it did in time.
func (c *cluster) within(limit time.Duration, done func() bool) bool {
	end := c.now + limit
	for !done() {
		if len(c.events) == 0 || c.events[0].at > end {
			c.now = end
			return false
		}
		e := heap.Pop(&c.events).(event)
		c.now = e.at
		e.do()
	}
	return true
}

func (c *cluster) run(span time.Duration) { c.within(span, func() bool { return false }) }

// await runs until done holds, and returns how long that took.
func (c *cluster) await(what string, done func() bool) time.Duration {
	c.t.Helper()
	began := c.now
	if !c.within(30*time.Second, done) {
		c.fail("gave up waiting for %s", what)
	}
	return c.now - began
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

// events is a heap, earliest first.
type events []event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
