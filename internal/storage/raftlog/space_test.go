package raftlog

import (
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"
	"time"
)

// The failed write holds entries that are not committed, so no checkpoint covers them.
func TestTrimFreesAFullDiskBeforeTheFailedWriteIsRetried(t *testing.T) {
	forSeeds(t, 100, func(t *testing.T, seed uint64) {
		fs := NewMemFS()
		s := newScribe(t, fs, seed)
		s.logger = slog.New(slog.DiscardHandler)
		for range 10 {
			mustDo(t, s.write())
		}
		s.add(s.log.last().index+1, 10_000)
		s.add(s.log.last().index+1, 10)
		mustDo(t, s.flush())
		synced := s.log.last()
		s.add(synced.index+1, 1000)
		failed := s.flush()
		fs.FailAfter(0)
		failed.Do()
		s.Written(failed)

		s.log.hard.commit, s.applied = synced.index, synced
		s.Trim(synced.index-1, []byte("trimmed"))
		s.disk.idle = retryWrite
		next := s.disk.next(s.identity, s.log)
		if !next.ReplacesLog() || sizeOf(next.rewrite.entries) > 1000 {
			t.Fatal("the retry does not begin with a small write that frees the old files")
		}

		// Wherever the power fails, what was synced before is still there.
		fs.FailAfter(int(seed % 12))
		next.Do()
		fs.FailAfter(-1)
		crashed := fs.Clone()
		crashed.Crash(s.rand)
		if _, found, err := openWAL(crashed); err != nil || !found.log.holds(synced) {
			t.Fatalf("the synced entries are gone: %v", err)
		}
		if next.Err() != nil {
			mustDo(t, next)
		}
		fs.Crash(s.rand)
		if got, err := reopen(fs); err != nil || got != contents(s.log) {
			t.Fatalf("the log differs: %v", err)
		}
	})
}

// badSector is a folder whose files cannot be read.
type badSector struct{ FS }

func (badSector) ReadFile(string) ([]byte, error) { return nil, syscall.EIO }

// faultyFiles is a folder whose files give an error when they are read, or else when they are opened for writing.
type faultyFiles struct {
	FS
	read, open error
}

func (f faultyFiles) ReadFile(name string) ([]byte, error) {
	if f.read != nil {
		return nil, f.read
	}
	return f.FS.ReadFile(name)
}

func (f faultyFiles) Open(string) (File, error) { return nil, f.open }

func TestAnyErrorOfAFileButAShortageCountsAsDamage(t *testing.T) {
	folder := NewMemFS()
	mustDo(t, newScribe(t, folder, 0).write())
	for errno, damage := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.EBADMSG: true, syscall.EISDIR: true, syscall.EACCES: true, syscall.EPERM: true, syscall.ENOENT: true, syscall.ESTALE: true,
		syscall.EMFILE: false, syscall.ENFILE: false, syscall.ENOMEM: false, syscall.ENOSPC: false, syscall.EROFS: false,
	} {
		cause := &fs.PathError{Op: "open", Err: errno}
		for _, faulty := range []faultyFiles{{FS: folder, read: cause}, {FS: folder, open: cause}} {
			if _, _, err := openWAL(faulty); !errors.Is(err, errno) || errors.Is(err, errDamaged) != damage || errors.Is(err, errUnreadable) != damage {
				t.Errorf("when a file gives %q, opening the log gives: %v", errno, err)
			}
		}
	}
}

func TestUnreadableLogIsCopiedAfresh(t *testing.T) {
	c := running(t, 0, 3, 0)
	_, n, _ := c.roles()
	c.kill(n)
	n.unreadableDisk = true
	c.start(n)
	c.awaitWhole(c.nodes...)
	if n.ShouldReopen() {
		c.fail("it still wants its old files")
	}
}

func TestUnreadableLogsAreKeptWhileTheShardNeedsThem(t *testing.T) {
	c := running(t, 0, 3, 0)
	c.kill(c.nodes...)
	for _, n := range c.nodes[1:] {
		n.unreadableDisk = true
	}
	c.start(c.nodes...)
	c.run(5 * time.Second)
	for _, n := range c.nodes[1:] {
		if !n.ShouldReopen() {
			c.fail("%s has given up on its files", n.addr)
		}
		c.kill(n)
		n.unreadableDisk = false
	}
	c.start(c.nodes...)
	c.commit(1)
}

// A replica that cannot read its files starts in the first epoch, so any peer's answer is news of a later one.
func TestUnreadableLogsAreKeptInAShardThatWasOnceForced(t *testing.T) {
	c := running(t, 0, 3, 0)
	a, b, _ := c.roles()
	c.cutPower(a, b)
	c.run(time.Second)
	c.forceWithLoss(c.mustPlan(ActionForce, false))
	c.want(c.nodes...)
	c.start(a, b)
	c.awaitWhole(c.nodes...)

	leader, holder, behind := c.roles()
	c.kill(behind)
	c.commit(3)
	c.kill(leader, holder)
	leader.unreadableDisk, holder.unreadableDisk = true, true
	c.start(c.nodes...)
	c.run(5 * time.Second)
	for _, n := range []*node{leader, holder} {
		if !n.ShouldReopen() {
			c.fail("%s has given up on its files", n.addr)
		}
		c.kill(n)
		n.unreadableDisk = false
	}
	c.start(c.nodes...)
	c.commit(1)
	c.awaitWhole(c.nodes...)

	// One that the shard can do without is still copied afresh.
	_, n, _ := c.roles()
	c.kill(n)
	n.unreadableDisk = true
	c.start(n)
	c.awaitWhole(c.nodes...)
}
