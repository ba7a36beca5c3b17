package operations

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func (s *site) open(name string) *client.Collection[int64] {
	s.t.Helper()
	c, err := client.Open[int64](s.t.Context(), s.client, name)
	s.check(err)
	return c
}

func (s *site) delete(name string, keys ...int64) {
	s.t.Helper()
	_, err := s.open(name).Delete(s.t.Context(), keys...)
	s.check(err)
}

func (s *site) drop(name string) {
	s.t.Helper()
	s.check(s.client.Drop(s.t.Context(), name))
}

func (r rows) less(keys ...int64) rows {
	r = maps.Clone(r)
	for _, key := range keys {
		delete(r, key)
	}
	return r
}

// restoreAs restores the newest backup of a collection, which must succeed with no warning and give want.
func (s *site) restoreAs(from, place, as string, want rows) {
	s.t.Helper()
	if out := s.run("restore", from, place, "--as", as); strings.Contains(out, "WARNING") {
		s.t.Fatal("the restore should be certain")
	}
	s.expect(as, want)
}

// restoreHolding is restoreAs for a restore that must exit with that status, and name just these keys as held in doubt.
func (s *site) restoreHolding(from, place, as string, want rows, status int, named ...int64) {
	s.t.Helper()
	out := s.exits(status, "restore", from, place, "--as", as)
	var got []int64
	for _, match := range regexp.MustCompile(`(?m)^  (\d+)$`).FindAllStringSubmatch(out, -1) {
		key, _ := strconv.ParseInt(match[1], 10, 64)
		got = append(got, key)
	}
	if !slices.Equal(got, named) || strings.Count(out, "WARNING") != 1 {
		s.t.Fatalf("the restore should warn only of rows %v, but names %v", named, got)
	}
	s.expect(as, want)
}

// heldForOthers is the exit status of a restore that holds rows for other collections' deletes.
const heldForOthers = 3

// exits runs a command that must exit with that status, and returns what it printed.
func (s *site) exits(status int, args ...string) string {
	s.t.Helper()
	out, err := s.try(args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !(err == nil && status == 0 || ok && exit.ExitCode() == status) {
		s.t.Fatalf("the command should exit with %d, but gave: %v", status, err)
	}
	return out
}

func (s *site) release(from, place, as string, want rows, keys ...int64) {
	s.t.Helper()
	args := []string{"restore", from, place, "--as", as}
	for _, key := range keys {
		args = append(args, fmt.Sprint("--release=", key))
	}
	s.run(args...)
	s.expect(as, want)
}

func TestARestoreFollowsTheWholeLineage(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 100)
	s.fill(s.create("unrelated"), 100)
	s.run("backup", "a", place)
	s.run("backup", "unrelated", place)

	// A name that held another collection's copy does not link the two.
	s.restoreAs("unrelated", place, "b", all)
	s.delete("b", 99)
	s.drop("b")

	s.restoreHolding("a", place, "b", all.less(99), 0, 99) // Only the name itself keeps that takedown (bug 1222).
	s.release("a", place, "b", all, 99)
	s.delete("b", 1)
	s.run("backup", "b", place)
	s.restoreAs("b", place, "c", all.less(1))
	s.delete("c", 2)
	s.drop("c")
	s.delete("a", 3)
	s.restoreHolding("a", place, "from_a", all.less(1, 2, 3), heldForOthers, 1, 2)
	s.restoreHolding("b", place, "from_b", all.less(1, 2, 3), heldForOthers, 2, 3)
	s.run("restore", "a", place, "--as", "ignoring", "--ignore-deletes-in", "b,c")
	s.expect("ignoring", all.less(3))

	// A backup keeps the rows that were live in its own collection, written again or not.
	_, err := s.open("a").Insert(t.Context(), row(3, 5))
	s.check(err)
	all[3] = 5
	s.run("backup", "a", place)
	s.restoreAs("a", place, "newer", all)

	// But no row returns under a name in which it was deleted.
	for range 2 {
		s.drop("b")
		s.restoreHolding("a", place, "b", all.less(1), 0, 1)
	}

	// A key that was written again in a copy survives the move back to the first name.
	s.delete("a", 4)
	s.restoreAs("a", place, "moved", all.less(4))
	_, err = s.open("moved").Insert(t.Context(), row(4, 6))
	s.check(err)
	all[4] = 6
	s.delete("a", 5)
	s.drop("a")
	s.run("backup", "moved", place)
	s.restoreHolding("moved", place, "a", all.less(5), 0, 5)
}

func TestAnotherClusterLearnsOfDeletesFromTheBackupsOfACopy(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 100)
	s.run("backup", "a", place)
	s.restoreAs("a", place, "b", all)
	s.delete("b", 1)
	s.run("backup", "b", place)
	s.Stop()

	s = start(t, small)
	s.refuses("rows deleted in b", "restore", "a", place)
	s.exits(heldForOthers, "restore", "a", place, "--accept-missing-takedowns")
	s.expect("a", all.less(1))

	// Backups made in the new cluster owe nothing to the old one, once that has been retired.
	s.run("backup", "a", place)
	s.delete("a", 2)
	warning := s.exits(1, "restore", "a", place, "--as", "c")
	s.refuses("know of no cluster", "retire", "a", place, "--cluster", "misspelt")
	s.run("retire", "a", place, "--cluster", regexp.MustCompile(`--cluster (\S+)'`).FindStringSubmatch(warning)[1])
	s.restoreAs("a", place, "c", all.less(1, 2))
}

func TestDeletesDuringARestoreHold(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	want := s.fill(s.create("a"), 100)
	s.run("backup", "a", place)
	store, err := blob.Open(place)
	s.check(err)
	backups, _, err := backup.List(t.Context(), store, "a")
	s.check(err)
	gateway := admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller)
	job := backup.Job{Gateway: gateway, Collection: "b"}
	plan, err := job.Plan(t.Context(), store, backups[0], backup.Options{Until: hlc.Max})
	s.check(err)
	defer plan.Close()

	// The restore stands still once its rows are loaded, as it would if its command were killed.
	loaded, resume, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	job.Progress = func(_ int64, share float64) {
		if share == 1 {
			close(loaded)
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
	}
	go func() { done <- job.Restore(t.Context(), plan) }()
	select {
	case <-loaded:
	case err := <-done:
		t.Fatal(err)
	}
	half := s.open("b")
	_, readErr := half.Get(t.Context(), []int64{1}, client.Options{Level: client.Eventually})
	_, deleteErr := half.Delete(t.Context(), 1)
	for _, err := range []error{readErr, deleteErr} {
		if err == nil || !strings.Contains(err.Error(), "being restored") {
			t.Fatalf("a half-restored collection answered: %v", err)
		}
	}
	s.refuses("being restored", "backup", "b", place)
	s.refuses("being restored", "restore", "a", place, "--as", "b")
	if !strings.Contains(s.run("status"), "RESTORING") {
		t.Fatal("the status does not show the restore")
	}

	s.delete("a", 1)
	s.check(s.open("a").Flush(t.Context()))
	s.restoreAs("a", place, "c", want.less(1))
	s.delete("c", 2)
	s.drop("c")
	s.delete("a", 3)

	// What a restore replays is not a new delete, so it must not touch this later backup.
	written, err := s.open("a").Insert(t.Context(), row(1, 0))
	s.check(err)
	s.run("backup", "a", place)

	close(resume)
	s.check(<-done)
	s.expect("b", want.less(1, 2, 3))
	if plan.Restored() != 97 || plan.Held.TakenDown != 2 || plan.Held.InDoubt["c"] != 1 {
		t.Fatalf("the rows that were deleted during the restore are miscounted: %+v", plan.Held)
	}
	if through := plan.ReplayedThrough; len(through) != 1 || through["a"] < hlc.Timestamp(written) {
		t.Fatalf("the restore should have followed a, and only a, past %d: %v", written, through)
	}
	s.restoreAs("a", place, "d", want.less(3))
}

// The gateway is held up between reading the original's deletes and applying them, so that more arrive meanwhile.
func TestADeleteHoldsIfTheCopyIsStillClosedAfterIt(t *testing.T) {
	t.Parallel()
	options := small
	options.Env = []string{"TIDEWATER_FAILPOINTS=1"}
	s, place := start(t, options), t.TempDir()
	const filled = 2000
	s.fill(s.create("a"), filled)
	s.run("backup", "a", place)
	for _, n := range s.WithRole("gateway") {
		s.setFailpoint(n, "restore/replay", "sleep 300ms")
	}
	store, err := blob.Open(place)
	s.check(err)
	backups, _, err := backup.List(t.Context(), store, "a")
	s.check(err)
	job := backup.Job{Gateway: admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller), Collection: "b"}
	plan, err := job.Plan(t.Context(), store, backups[0], backup.Options{Until: hlc.Max})
	s.check(err)
	loaded, done := make(chan struct{}), make(chan error, 1)
	job.Progress = func(_ int64, share float64) {
		if share == 1 {
			close(loaded)
		}
	}
	go func() { done <- job.Restore(t.Context(), plan) }()
	select {
	case <-loaded:
	case err := <-done:
		t.Fatal(err)
	}

	// Every key in owed was deleted from the original before the copy refused a read.
	var owed []int64
	copied := s.open("b")
	for key := int64(1); ; key++ {
		s.delete("a", key)
		brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond) // or the client would retry until the copy opens
		found, err := copied.Get(brief, append([]int64{-1}, owed...), client.Options{Level: client.Strong})
		cancel()
		if err == nil && len(found.Hits) > 0 {
			t.Fatalf("the copy opened with %d of the %d rows that were deleted while it was closed", len(found.Hits), len(owed))
		}
		if err == nil {
			break
		}
		if strings.Contains(err.Error(), "being restored") {
			owed = append(owed, key)
		}
		if len(done) > 0 {
			break
		}
	}
	s.check(<-done)
	count, err := copied.Count(t.Context(), client.Options{Level: client.Strong})
	s.check(err)
	if listed := strings.Count(s.run("restore", "a", place, "--as", "b", "--list-held"), "\n"); int64(count.Count) != plan.Restored() || int(count.Count)+listed != filled {
		t.Fatalf("the copy has %d rows and lists %d as held, and the restore counts %d as restored", count.Count, listed, plan.Restored())
	}
}

func TestARestoreRefusesAnIncompleteRecord(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	c := s.create("a")
	all := s.fill(c, 100)
	s.run("backup", "a", place)
	s.delete("a", 7)
	s.check(c.Flush(t.Context()))
	s.drop("a")

	good := map[string][]byte{}
	s.check(filepath.WalkDir(filepath.Join(s.Dir, "store", "takedowns"), func(file string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			good[file], err = os.ReadFile(file)
		}
		return err
	}))
	for file, data := range good {
		s.check(os.Remove(file))
		s.check(os.WriteFile(file, data[:len(data)-1], 0o644))
	}
	s.refuses("rows deleted in a", "restore", "a", place)
	for file := range good {
		s.check(os.Remove(file))
	}
	s.refuses("rows deleted in a", "restore", "a", place)
	s.run("restore", "a", place, "--as", "accepted", "--accept-missing-takedowns")
	s.expect("accepted", all)

	for file, data := range good {
		s.check(os.WriteFile(file, data, 0o644))
	}
	s.restoreAs("a", place, "a", all.less(7))
}

func TestARestoreHonoursANamesakeThatWasItselfRestored(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 100)
	s.fill(s.create("rebuilt"), 100)
	s.run("backup", "a", place)
	s.run("backup", "rebuilt", place)
	s.drop("a")
	s.restoreAs("rebuilt", place, "a", all)
	s.delete("a", 7)
	s.drop("a")
	s.restoreAs("a", place, "a", all.less(7))
}

func TestARestoreNeedsTheRecordOfEveryNamesakeThatHadDeletes(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 100)
	gateway := admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller)
	var records []string // of each collection named b
	for night := range 3 {
		s.run("backup", "a", filepath.Join(place, fmt.Sprint(night)))
		if night < 2 {
			s.restoreAs("a", filepath.Join(place, fmt.Sprint(night)), "b", all)
		} else {
			s.restoreHolding("a", filepath.Join(place, fmt.Sprint(night)), "b", all, 0, 7)
		}
		if night == 1 {
			s.delete("b", 7)
			all = all.less(7)
		}
		def, err := gateway.Describe(t.Context(), "b")
		s.check(err)
		records = append(records, filepath.Join(s.Dir, "store", "takedowns", fmt.Sprint(def.ID)))
		s.drop("b")
	}
	place = filepath.Join(place, "2")

	// The first is known to have had no deletes, so its record may expire.
	s.check(os.RemoveAll(records[0]))
	s.restoreHolding("a", place, "b", all, 0, 7)
	s.drop("b")

	// The loss of the second's takes the operator's consent, once.
	s.check(os.RemoveAll(records[1]))
	s.refuses("rows deleted in b", "restore", "a", place, "--as", "b")
	s.run("restore", "a", place, "--as", "b", "--accept-missing-takedowns")
	s.delete("b", 7)
	s.drop("b")
	s.restoreHolding("a", place, "b", all, 0, 7)
}

// holdOpening starts to restore a as b, with each replay held up once it has read a's deletes, and returns
// when the last before the opening has begun. The restore's outcome is sent on done.
func (s *site) holdOpening(ctx context.Context, place, hold string) (done chan error) {
	s.t.Helper()
	store, err := blob.Open(place)
	s.check(err)
	backups, _, err := backup.List(ctx, store, "a")
	s.check(err)
	gateway := s.WithRole("gateway")[0]
	job := backup.Job{Gateway: admin.NewClient(gateway.StatusURL, s.caller), Collection: "b", Progress: func(int64, float64) {}}
	plan, err := job.Plan(ctx, store, backups[0], backup.Options{Until: hlc.Max})
	s.check(err)
	s.setFailpoint(gateway, "restore/replay", hold)
	done = make(chan error, 1)
	go func() { done <- job.Restore(ctx, plan) }()
	s.until(patience, func() []string {
		def, err := job.Gateway.Describe(ctx, "b")
		if err == nil && def.Origin.Phase != catalog.RestoreLoading {
			return nil
		}
		return []string{"the load"}
	})
	return done
}

func TestARestoreSparesWritesToTheOpenedCopy(t *testing.T) {
	t.Parallel()
	options := small
	options.Env = []string{"TIDEWATER_FAILPOINTS=1"}
	s, place := start(t, options), t.TempDir()
	want := s.fill(s.create("a"), 100)
	s.run("backup", "a", place)
	done := s.holdOpening(t.Context(), place, "sleep 1500ms")
	s.delete("a", 1, 2)
	// An insert that is sent any sooner may be overtaken by the replay of those deletes, and is then rightly refused.
	opened := s.open("b")
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if _, err := opened.Get(t.Context(), []int64{1}, client.Options{}); err == nil || time.Since(began) > patience {
			s.check(err)
			break
		}
	}
	_, err := opened.Insert(t.Context(), row(1, 5))
	s.check(err)
	if len(done) > 0 {
		defer t.Skip("the restore ended before the insert, so a pass proves nothing")
	}
	s.check(<-done)
	s.delete("b", 2) // On a slow machine the restore may have ended before that delete.
	want[1] = 5
	s.expect("b", want.less(2))
}

func TestAKilledRestoreDoesNotOpen(t *testing.T) {
	t.Parallel()
	options := small
	options.Env = []string{"TIDEWATER_FAILPOINTS=1"}
	s, place := start(t, options), t.TempDir()
	s.fill(s.create("a"), 100)
	s.run("backup", "a", place)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	done := s.holdOpening(ctx, place, "sleep 4s")
	s.delete("a", 7)
	kill()
	<-done
	// A read waits for the opening, and is refused once it has made sure that there will be none.
	s.until(patience, func() []string {
		found, err := s.open("b").Get(t.Context(), []int64{7}, client.Options{Level: client.Strong})
		if len(found.Hits) > 0 {
			t.Fatal("the copy opened with a row that was deleted before its restore was killed")
		}
		if err == nil || strings.Contains(err.Error(), "being restored") {
			return nil
		}
		return []string{err.Error()}
	})
}

func TestARowThatWasWrittenAfterItsTakedownIsHeldForRelease(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 100)
	write := func(name string, key int64) {
		t.Helper()
		_, err := s.open(name).Insert(t.Context(), row(key, 2))
		s.check(err)
		all[key] = 2
	}
	s.run("backup", "a", place)
	s.restoreAs("a", place, "b", all)
	write("a", 1)
	s.delete("b", 1, 2, 3, 4)
	s.drop("b")
	write("a", 2)
	s.run("backup", "a", place)
	s.restoreHolding("a", place, "b", all.less(1, 2, 3, 4), 0, 1, 2, 3, 4)
	s.release("a", place, "b", all.less(1, 3, 4), 2)
	s.drop("b")

	// The takedowns count through a chain of copies.
	s.restoreAs("a", place, "c", all)
	write("c", 3)
	s.run("backup", "c", place)
	write("c", 4)
	s.restoreHolding("c", place, "b", all.less(1, 2, 3, 4), 0, 1, 2, 3, 4)
	s.release("c", place, "b", all.less(1, 4), 2, 3)
}

func TestARowThatIsWrittenBetweenATakedownAndADropIsHeldForRelease(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 100)
	s.run("backup", "a", place)
	s.restoreAs("a", place, "b", all)
	s.delete("b", 1, 2)
	_, err := s.open("a").Insert(t.Context(), row(1, 2))
	s.check(err)
	all[1] = 2
	s.run("backup", "a", place)
	s.drop("b")
	s.restoreHolding("a", place, "b", all.less(1, 2), 0, 1, 2)
	s.release("a", place, "b", all.less(2), 1)
}
