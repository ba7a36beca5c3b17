package faults

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// check stops the load and judges the record. It runs after a fatal error too.
func (r *run) check(s scenario, totals *totals) {
	r.release()
	if r.Failed() {
		r.saveDiagnostics()
	}
	h := r.load.Finish()
	if r.current.Name != "" { // it never healed
		r.current.Healed, r.current.Until = max(r.current.Healed, r.current.Struck), h.End
		h.Faults = append(h.Faults, r.current)
	}
	report := checker.Check(h)
	totals.add(r.faults, report)
	if report.Broken() != 0 {
		r.Error(report)
	}
	for _, f := range report.Faults {
		for service, gap := range f.Gaps {
			if slices.Contains(r.goesOn, f.Name) && gap.Longest > outageLimit {
				r.Errorf("BROKEN back-pressure: %q stopped %v for %v: %s", f.Name, checker.Service(service), gap.Longest, gap.Error)
			}
		}
	}
	r.checkOthers()
	r.checkCoverage(s.workloads, report.Coverage)
	r.checkLatency(h)
	r.checkSlowFailovers(*h)
	r.checkLogs()
	if r.Failed() {
		r.must(h.Save(filepath.Join(r.dir, "history.json.gz")))
	}
}

// checkOthers stops the further collections' clients, and judges their records.
func (r *run) checkOthers() {
	var stopping sync.WaitGroup
	for _, other := range r.others {
		stopping.Go(other.Stop) // A quiet client stops only at its next turn.
	}
	stopping.Wait()
	for i, other := range r.others {
		h := other.Finish()
		report := checker.Check(h)
		if report.Broken() != 0 {
			r.Errorf("in further collection %d: %v", i, report)
		}
		if r.Failed() {
			r.must(h.Save(filepath.Join(r.dir, fmt.Sprintf("history-%d.json.gz", i))))
		}
	}
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,12}`)

var miscount = regexp.MustCompile(`.* but \d+ came out.*|.*disagree about its rows.*`)

// checkLogs finds crashes, compactions that lost count and owners that differed, which a
// fault's own kill would otherwise have covered up.
func (r *run) checkLogs() {
	for _, n := range r.Nodes {
		log, err := os.ReadFile(filepath.Join(r.dir, "logs", n.Name+".log"))
		r.must(err)
		if trace := crash.Find(log); trace != nil {
			r.Errorf("%s crashed:\n%s", n.Name, trace)
		}
		if line := miscount.Find(log); line != nil {
			r.Errorf("BROKEN %v: %s logged: %s", checker.RightRows, n.Name, line)
		}
	}
}

// checkLocks makes sure that a secured cluster, after all its restarts, still wants a token.
func (r *run) checkLocks() {
	if !*secure {
		return
	}
	for _, address := range r.Gateways {
		reply, err := auth.Caller{TLS: r.admin.TLS}.HTTP().Post("https://"+address+"/v2/vectordb/collections/list", "application/json", nil)
		r.must(err)
		if r.must(reply.Body.Close()); reply.StatusCode != http.StatusUnauthorized {
			r.Errorf("BROKEN security: %s answered a stranger with %s", address, reply.Status)
		}
	}
}

// checkDuplicates makes sure that no gateway's last guard has hidden a duplicate.
func (r *run) checkDuplicates() {
	if n := r.metric("tidewater_merge_duplicates_total", r.WithRole("gateway")...); n > 0 {
		r.Errorf("BROKEN %v: gateways dropped %v duplicates while merging", checker.NoDuplicates, n)
	}
}
