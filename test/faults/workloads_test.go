package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// workloadScenarios add clients that do more than insert, delete and search. The usual
// clients run too and are held to promise 9, so a workload that stalls them fails its scenario.
func workloadScenarios() []scenario {
	only := func(w checker.Workload) []checker.Workload { return []checker.Workload{w} }
	all := []checker.Workload{checker.CatalogChanges, checker.BulkDeletes, checker.Iterators, checker.Backups, checker.SDKRetries}
	nothing := fault{"nothing", true, everyNode.victims, func(*run, nodes) {}}
	common := []fault{nothing, pause.to(gateway), kill.to(leader), cutOff.to(gateway), kill.to(gateway), pause.to(leader)}
	commonAnd := func(more ...fault) func(*run) { return inTurn(slices.Concat(common, more)...) }
	return []scenario{
		{name: "every-workload-in-a-storm", workloads: all, play: storm("stream", "stream", "gateway", "gateway", "query", "meta", "index")},
		{name: "every-workload-overlapping", workloads: all, play: overlapping(8)},
		{name: "vectors-in-the-store", noVectorCache: true, options: local.Options{Query: 4},
			workloads: []checker.Workload{checker.BulkDeletes, checker.Iterators, checker.Backups}, play: func(r *run) {
				inTurn(nothing, kill.to(queryNode), pause.to(queryNode), kill.to(coordinator), kill.to(indexNode),
					storeFails.to(queryNode), storeSlow.to(queryNode), storeFails.toAll(everyNode))(r)
				outlast(kill.to(queryNode))(r) // Its regions move, and their new owners have no vectors either.
			}},
		{name: "catalog-changes", workloads: only(checker.CatalogChanges), play: commonAnd(
			storeFails.to(gateway), storeFails.toAll(every("stream")), storeSlow.to(gateway), kill.to(coordinator), storeFails.toAll(everyNode))},
		{name: "bulk-deletes", workloads: only(checker.BulkDeletes), play: commonAnd(
			kill.to(queryNode), kill.to(indexNode), storeFails.toAll(everyNode))},
		{name: "iterators", workloads: only(checker.Iterators), play: commonAnd(
			kill.to(queryNode), pause.to(queryNode), kill.to(coordinator), storeFails.toAll(everyNode))},
		{name: "backups", workloads: only(checker.Backups), play: commonAnd(
			kill.to(coordinator), kill.toAll(every("index")), storeFails.to(gateway), storeFails.toAll(everyNode))},
		{name: "sdk-retries", workloads: only(checker.SDKRetries), play: commonAnd(
			cutOff.to(leader), pause.to(gateway), kill.to(queryNode), emptyDisk.to(leader), storeFails.toAll(everyNode))},
		{name: "proxy-retries", workloads: only(checker.ProxiedRetries), play: commonAnd(cutOff.to(leader))},
		// A resent delete is judged by reading its rows. Clients get few calls through an outage, so there are two.
		{name: "sdk-retries-without-reads", workloads: only(checker.SDKRetries), play: outlast(kill.toAll(every("query")), kill.toAll(every("query")))},
		{name: "every-workload", quick: true, workloads: all, play: inTurn(
			withoutTimeLimits(pause.to(gateway)), storeFails.to(gateway), withoutTimeLimits(kill.to(leader)))},
	}
}

// withoutTimeLimits exempts a fault from promise 9, which assumes processor time to spare.
// All the workloads together leave none on the two cores that CI has.
func withoutTimeLimits(f fault) fault {
	f.single = false
	return f
}

// command returns a function that runs the program as an operator would, through each gateway in turn.
func (r *run) command(securityDir string) func(context.Context, ...string) error {
	var urls []string
	for _, n := range r.WithRole("gateway") {
		urls = append(urls, n.StatusURL)
	}
	var turn atomic.Int64
	return func(ctx context.Context, args ...string) error {
		cmd := exec.CommandContext(ctx, *binary, append(args, "--node", urls[int(turn.Add(1))%len(urls)])...)
		cmd.WaitDelay = time.Second
		if securityDir != "" {
			cmd.Env = append(os.Environ(), "TIDEWATER_TOKEN="+r.admin.Token, "TIDEWATER_CA="+filepath.Join(securityDir, auth.CAFile))
		}
		out, err := cmd.CombinedOutput()
		// A restore that holds rows for a copy's takedowns exits with 3. It has opened its collection, which is judged as any other.
		if err != nil && (args[0] != "restore" || cmd.ProcessState.ExitCode() != 3) {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
}

// checkCoverage fails a scenario whose workloads never made some of the calls that they are there for.
func (r *run) checkCoverage(workloads []checker.Workload, coverage checker.Coverage) {
	if len(workloads) == 0 {
		return
	}
	r.Logf("the workloads made %v", coverage)
	missing := coverage.Missing(workloads)
	if len(missing) > 0 {
		r.Errorf("the scenario proves little, since there were no %q", missing)
	}
}
