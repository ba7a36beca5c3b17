package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "plant bugs in the production code, and see that the simulator catches each")

// plantedBugs each replace one piece of production code. Promise 8 is about
// approximate search, which the simulator does not do.
var plantedBugs = []struct{ name, file, right, wrong string }{
	{"1 acknowledge before fsync", "shardlog/wal.go", "err = file.Sync()", "err = nil"},
	{"1 trim unsealed writes", "shard/trim.go", "r.marks[n].time < needed", "needed > 0"},
	{"1 forget retry IDs at an election", "shard/leader.go", "l.ids[x.id] = x.time", "_ = x"},
	{"2 answer without a quorum", "shard/leader.go", "probes := l.takeProbes()", "probes := l.takeProbes(); l.grant(probes)"},
	{"2 join a barrier that has begun", "snapshot/snapshot.go", "h.began > arrived", "h.began > arrived-20*time.Millisecond"},
	{"3 ignore the bound", "snapshot/snapshot.go", "s.staleAt = h.began + min(want.Bound, never-h.began)", "want.Bound = max(want.Bound, time.Second)"},
	{"3 ignore the session token", "snapshot/snapshot.go", "h == nil || h.time < want.Token", "h == nil"},
	{"4 keep a row that a delta replaces", "segment/track.go", "c.Time > p.tracks[r.track].base", "c.Time > p.tracks[r.track].base && *link%8 != 0"},
	{"5 call a doubtful write refused", "snapshot/write.go", "outcome.Verdict > protocol.InDoubt", "outcome.Verdict >= protocol.InDoubt"},
	{"6 acknowledge a delete at once", "shard/lease.go", "t.time > safe &&", "t.time > safe && false &&"},
	{"6 a new leader does not wait", "shard/leader.go", ", leased: now.Elapsed + leaseWait", ""},
	{"6 lease an unregistered gateway", "shard/leader.go", "e.joined, p.joined = append(e.joined, g.id), append(p.joined, g)", "p.joined = append(p.joined, g)"},
	{"6 use a lease before its feed", "snapshot/link.go", "l.offer.Leased && l.have() >= l.offer.Newest", "l.offer.Leased"},
	{"6 count a lease from its arrival", "snapshot/link.go", "l.offer = l.grant", "l.offer = l.grant; l.offer.Probe = now"},
	{"7 skip a gap in the feed", "snapshot/link.go", "feed.After > have", "feed.After > have && feed.After == feed.Floor"},
	{"7 stamp by the wall clock alone", "shard/admit.go", "e.time.Next(wall)", "hlc.At(wall)+hlc.Timestamp(n)"},
	{"7 lose evicted rows", "indexer/evict.go", "evicted.Add(region.Row(i), 0)", "_ = evicted"},
	{"9 wait for a paused leader", "snapshot/link.go", "patience = 200 * time.Millisecond", "patience = 2 * time.Second"},
	{"10 trust an old disk", "shardlog/open.go", "r.restart()\n\treturn nil", "r.restart(); r.recovery.inquiry = nil; r.startRaft(); return nil"},
}

// TestPlantedBugs checks the checker. It always sees that the bugs still fit the
// code, and with -plant it builds the simulator with each.
func TestPlantedBugs(t *testing.T) {
	caught := regexp.MustCompile(`seed \d+ at .*`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			file, _ := filepath.Abs(filepath.Join("..", bug.file))
			source, err := os.ReadFile(file)
			if err != nil || strings.Count(string(source), bug.right) != 1 {
				t.Fatalf("%s should hold %q once: %v", bug.file, bug.right, err)
			}
			if !*plant {
				return
			}
			planted := writeFile(t, strings.Replace(string(source), bug.right, bug.wrong, 1))
			overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: planted}})
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeFile(t, string(overlay)), "-vet=off",
				"-run", "TestSeeds", "-failfast", "-timeout", "0", ".", "-seeds", "3000").CombinedOutput()
			if !caught.Match(out) {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s", caught.Find(out))
		})
	}
}

func writeFile(t *testing.T, text string) string {
	name := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}
