package milvus

import (
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"
)

// rig is a valve of one processor, with a run queue and a clock that the test sets.
type rig struct {
	*valve
	queue int
	now   time.Time
}

func newRig() *rig {
	r := &rig{valve: newValve(), now: time.Unix(1, 0)}
	r.processors, r.runnable = 1, func() int { return r.queue }
	return r
}

func (r *rig) admits(f flow) bool { return r.enter(f, r.now) == nil }

// offer tops up the reads inside to so many at every look, and counts the looks with a refusal.
func (r *rig) offer(reads int, length time.Duration) (refusals int) {
	for range length / lookEvery {
		if r.now = r.now.Add(lookEvery); r.reads > 0 {
			r.leave(reading)
		}
		for r.reads < reads && r.admits(reading) {
		}
		if r.reads < reads {
			refusals++
		}
		for r.reads > int(r.limit) {
			r.leave(reading)
		}
	}
	return refusals
}

func saturatedRig() *rig {
	r := newRig()
	r.queue = 10 * longRunQueue
	r.offer(1000, 2*time.Second)
	return r
}

func TestValveRefusesNothingShortOfOverload(t *testing.T) {
	for name, story := range map[string]func(*rig) int{
		"thousands wait for a new leader": func(r *rig) int { return r.offer(5000, 3*time.Second) },
		"a burst of 0.4 s": func(r *rig) int {
			r.queue = 1000
			return r.offer(500, 400*time.Millisecond)
		},
		"a pause, and the calls that it held up": func(r *rig) int {
			r.offer(100, time.Second)
			r.queue, r.now = 1000, r.now.Add(10*time.Second)
			return r.offer(2000, 200*time.Millisecond)
		},
		"a few reads beside a bulk load, and then a burst": func(r *rig) int {
			r.queue = 1000
			return r.offer(leastReads/4, time.Minute) + r.offer(500, 400*time.Millisecond)
		},
	} {
		r := newRig()
		if refusals := story(r); refusals > 0 {
			t.Errorf("%s: %d refusals", name, refusals)
		}
		if r.charge(1e6, r.now); !r.admits(inserting) {
			t.Errorf("%s: an insert was refused", name)
		}
	}
}

func TestValveClosesUnderOverloadAndOpensAfter(t *testing.T) {
	r := saturatedRig()
	if r.reads != leastReads || r.admits(reading) || !r.admits(free) {
		t.Fatalf("%d reads are inside, and the limit is %.0f", r.reads, r.limit)
	}
	r.queue = 0
	r.offer(leastReads, 500*time.Millisecond)
	r.queue = 1000
	if r.offer(2*leastReads, 2*halving) == 0 {
		t.Error("a short lull let the queue build again")
	}
	r.queue = 0
	if r.offer(leastReads, time.Second); r.offer(5000, time.Second) > 0 {
		t.Errorf("a second after the overload the limit is %.0f", r.limit)
	}
}

func TestValveRationsInsertsOnlyWhileItRefusesReads(t *testing.T) {
	const looks = 10_000 // each lets one read in
	taken := func(rowsOffered int) (rows int) {
		r := saturatedRig()
		for range looks {
			if r.offer(1000, lookEvery); r.admits(inserting) {
				r.charge(rowsOffered, r.now)
				rows += rowsOffered
			}
		}
		if r.now = r.now.Add(rationing); !r.admits(inserting) {
			t.Errorf("at %d rows a read, inserts are still refused when reads no longer are", rowsOffered)
		}
		return rows
	}
	for _, offered := range []int{rowsPerRead, 10, 5000} {
		if rows, share := taken(offered), rowsPerRead*looks; rows < share || rows > share+mostRows+offered {
			t.Errorf("offered %d rows a read, it took %d in %d reads", offered, rows, looks)
		}
	}
}

func TestValveReadsTheRunQueue(t *testing.T) {
	if n := newValve().runnable(); n < 0 { // it panics if the runtime has no such metric
		t.Errorf("%d goroutines are runnable", n)
	}
}

func TestSaturatedGatewayStillTakesDeletes(t *testing.T) {
	_, s := newStub(t)
	s.valve.reads, s.valve.rows, s.valve.refused = mostReads, 0, time.Now().Add(time.Hour)
	for _, call := range []struct {
		route, body string
		code        int
	}{
		{"insert", `"data":{"id":1,"vector":[1,2]}`, 8},
		{"upsert", `"data":{"id":1,"vector":[1,2]}`, 8},
		{"search", `"data":[[1,2]]`, 8},
		{"get", `"id":1`, 8},
		{"delete", `"filter":"id in [1]"`, 0},
	} {
		if _, reply := post(t, s, "entities/"+call.route, `{@`+call.body+`}`); int(reply.Code) != call.code {
			t.Errorf("%s: %+v", call.route, reply)
		}
	}
}

func TestEncodedRefusalIsAnOrdinaryReply(t *testing.T) {
	want, got := &milvuspb.MutationResult{}, &milvuspb.MutationResult{}
	e := &endpoint{reply: want.ProtoReflect().Type()}
	want.Status = statusOf(errSaturated, true)
	if err := proto.Unmarshal(marshal(encoded(e.replyOf(errSaturated))), got); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}
