package faults

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

const (
	// manyShards leaves three stream nodes uneven by two or more whenever one leads none.
	manyShards = 6
	// handOverTime allows for the coordinator's 30 s of calm, and for an heir that is passed over once.
	handOverTime = 3 * time.Minute
)

// handOver is the line that the coordinator logs once a leader has begun to pass on a lead.
type handOver struct {
	Msg      string
	From, To string
	Error    any
}

var (
	heir      = party("heir", func(h handOver) string { return h.To })
	oldLeader = party("old leader", func(h handOver) string { return h.From })
)

// party waits for the next hand-over, and then chooses one of its two nodes.
func party(name string, addr func(handOver) string) target {
	return target{name + " in a hand-over", func(r *run) nodes {
		chosen := addr(r.awaitHandOver())
		return slices.DeleteFunc(r.present(), func(n *local.Node) bool { return n.Addr != chosen })
	}}
}

// bystander chooses a victim, and then waits for the next hand-over.
func bystander(t target) target {
	return target{t.name + " in a hand-over", func(r *run) nodes {
		defer r.awaitHandOver()
		return t.victims(r)
	}}
}

// leadersSpread heaps the leads on two nodes, and strikes as the coordinator evens them out.
func leadersSpread(faults ...fault) func(*run) {
	return func(r *run) {
		for _, f := range faults {
			r.suffer(calm, kill.to(leader))
			r.suffer(0, kill.to(coordinator)) // which would otherwise shun the last round's heir
			r.suffer(hold, f)
		}
	}
}

// awaitHandOver follows the coordinator's log closely, since a hand-over takes milliseconds.
func (r *run) awaitHandOver() handOver {
	log, err := os.Open(filepath.Join(r.dir, "logs", coordinator.victims(r)[0].Name+".log"))
	r.must(err)
	defer log.Close()
	_, err = log.Seek(0, io.SeekEnd)
	r.must(err)
	lines := bufio.NewReader(log)
	for deadline := time.Now().Add(handOverTime); time.Now().Before(deadline); {
		var h handOver
		if line, err := lines.ReadBytes('\n'); err != nil {
			time.Sleep(200 * time.Microsecond)
		} else if json.Unmarshal(line, &h) == nil && h.Msg == "asked a leader to hand over" && h.Error == nil {
			return h
		}
	}
	r.Fatalf("BROKEN balance: no lead was moved in %v", handOverTime)
	return handOver{}
}
