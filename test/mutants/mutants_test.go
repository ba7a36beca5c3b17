package mutants

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// -plant shows that the checks can fail: at aa893e9 they caught 78 of 79 planted bugs, and the survivor led to a new
// scenario. It is off because that run took 35 minutes on six cores. Turn it on, through make mutants, after a change
// to a checker or a scenario. See journal/testing/planted-bugs.md.
var plant = flag.Bool("plant", false, "run the fault suite and the simulator against each bug; each keeps three cores busy")

const (
	root = "../.."
	// seeds is how many the simulator gets to catch a bug. The rarest shows in one of about 500.
	seeds = "3000"
)

func (b bug) String() string { return fmt.Sprintf("%d %s, by %s", b.promise, b.name, b.checker) }

func (b bug) simulated() bool {
	return simulations[b.checker] != ""
}

// simulations has the simulator's test for each of its checkers.
var simulations = map[string]string{
	simulator: "TestSeeds", stories: "TestStories", tickets: "TestStories/stateless-tickets", drops: "TestDrops", bans: "TestBans",
	stateless: "TestStatelessGateways", edits: "TestEdits", window: "TestADeleteOvertakesNoInsertOfItsOwnKey", offers: "TestOffers", stalls: "TestAStalledGateway",
	wakings: "TestALeaderMayWake", feed: "TestChangeFeed", handBacks: "TestABusyLead", thefts: "TestALeadLeaves", versions: "TestVersionedDeletes",
	layer: "TestOperations", searches: "TestAQueryThatSearchesFirst",
}

func TestEveryPromiseHasABugOnRealProcesses(t *testing.T) {
	for promise := 1; promise <= 10; promise++ {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.promise == promise && !b.simulated() }) {
			t.Errorf("promise %d has none", promise)
		}
	}
}

func TestBugsFitAndCompile(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.String(), func(t *testing.T) {
			t.Parallel()
			overlay := b.overlay(t) // It fails if the bug's text no longer matches the source.
			if testing.Short() {
				return
			}
			args := []string{"build", "-overlay", overlay}
			for _, e := range b.edits {
				args = append(args, "./internal/"+filepath.Dir(e.file))
			}
			goTool(t, args...)
		})
	}
}

// TestBugsAreCaught passes a bug only if a failure names its promise. A crash, a
// stall or another promise would show that something is wrong, but not that this
// promise has a check that works. Each checker also runs once with no bug.
func TestBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("run make mutants, or pass -plant")
	}
	suite := filepath.Join(t.TempDir(), "faults")
	goTool(t, "test", "-c", "-o", suite, "./test/faults")
	check := func(t *testing.T, b bug) (failures []string) {
		if t.Parallel(); b.simulated() {
			return b.simulate(t)
		}
		return b.runScenario(t, suite)
	}
	controlled := map[string]bool{}
	for _, b := range bugs {
		if !controlled[b.checker] {
			controlled[b.checker] = true
			t.Run("no bug, by "+b.checker, func(t *testing.T) {
				if failures := check(t, bug{checker: b.checker}); failures != nil {
					t.Errorf("it fails by itself, so its catches prove nothing: %s", failures[0])
				}
			})
		}
		t.Run(b.String(), func(t *testing.T) {
			failures := check(t, b)
			if i := slices.IndexFunc(failures, b.isNamedIn); i >= 0 {
				t.Logf("caught: %s", failures[i])
			} else {
				t.Errorf("survived, with %d other failures:\n%s", len(failures), strings.Join(failures[:min(len(failures), 10)], "\n"))
			}
		})
	}
}

// isNamedIn reports whether a failure blames the bug's promise.
func (b bug) isNamedIn(failure string) bool {
	return b.promise == otherRule || regexp.MustCompile(fmt.Sprintf(`promise %d\b`, b.promise)).MatchString(failure)
}

var (
	scenarioFailure = regexp.MustCompile(`BROKEN .*|\S+ crashed;.*`)
	seedFailure     = regexp.MustCompile(`seed \d+ at .*|the slowest .* may take .*|^panic: .*|--- FAIL: TestStories/\S+`)
)

// runScenario returns what the fault suite has to say against a program with the bug.
func (b bug) runScenario(t *testing.T, suite string) []string {
	dir := t.TempDir()
	program := filepath.Join(dir, "tidewater")
	goTool(t, "build", "-overlay", b.overlay(t), "-o", program, "./cmd/tidewater")
	out, err := exec.Command(suite, "-test.v", "-test.run", "TestFaults/^"+b.checker+"$",
		"-suite", "full", "-binary", program, "-keep", dir).CombinedOutput()
	if !strings.Contains(string(out), "TestFaults/"+b.checker) {
		t.Fatalf("the scenario did not run: %v\n%s", err, out)
	}
	t.Log(regexp.MustCompile(`\d+ faults and .*`).FindString(string(out)))
	return scenarioFailure.FindAllString(string(out), -1)
}

// simulate returns the failures of seeds with the bug, up to one that names its promise.
func (b bug) simulate(t *testing.T) (failures []string) {
	program := filepath.Join(t.TempDir(), "sim")
	goTool(t, "test", "-c", "-vet=off", "-overlay", b.overlay(t), "-o", program, "./internal/lab/sim")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	run := exec.CommandContext(ctx, program, "-test.v", "-test.run", simulations[b.checker], "-test.cpu", "3", "-seeds", seeds)
	out, err := run.StdoutPipe()
	must(t, err)
	run.Dir, run.Stderr = filepath.Join(root, "internal/lab/sim"), run.Stdout
	must(t, run.Start())
	for lines := bufio.NewScanner(out); ctx.Err() == nil && lines.Scan(); {
		if failure := seedFailure.FindString(lines.Text()); failure != "" {
			if failures = append(failures, failure); b.isNamedIn(failure) {
				stop()
			}
		}
	}
	stop()
	_ = run.Wait() // It was stopped, or it failed as it should.
	return failures
}

// overlay writes the edited files aside, and returns the file that tells the go
// command to read them in place of the real ones.
func (b bug) overlay(t *testing.T) string {
	replace := map[string]string{}
	for _, e := range b.edits {
		file, err := filepath.Abs(filepath.Join(root, "internal", e.file))
		must(t, err)
		source, err := os.ReadFile(cmp.Or(replace[file], file)) // A bug may make several edits to one file.
		must(t, err)
		if n := strings.Count(string(source), e.right); n != 1 {
			t.Fatalf("%s holds %q %d times, not once; plant the same mistake in the new code", e.file, e.right, n)
		}
		replace[file] = writeFile(t, []byte(strings.Replace(string(source), e.right, e.wrong, 1)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	return writeFile(t, overlay)
}

func writeFile(t *testing.T, data []byte) string {
	name := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(name, data, 0o600))
	return name
}

func goTool(t *testing.T, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
