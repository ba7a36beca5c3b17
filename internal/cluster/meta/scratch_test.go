package meta

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.uber.org/zap"
)

func TestAMemberThatMeetsAFatalErrorIsReplaced(t *testing.T) {
	c := startCluster(t, 1)
	a, b := c.join("a"), c.join("b")
	server := c.servers[0]
	for i, fatal := range []func(*zap.Logger, string, ...zap.Field){(*zap.Logger).Fatal, (*zap.Logger).Panic} {
		_, member := server.state()
		// This is how a commit fails: with the lock that every write needs.
		go func() {
			member.Server.Backend().BatchTx().LockOutsideApply()
			fatal(member.GetLogger(), "failed to commit tx", zap.Error(syscall.ENOSPC))
		}()
		c.await("another incarnation", func() bool {
			_, next := server.state()
			return next != nil && next != member
		})
		c.awaitNotice(a, b, uint64(i+1))
	}
}

func TestAFailedLeaderDoesNotHoldUpTheOthers(t *testing.T) {
	c := startCluster(t, 3)
	a, b := c.join("a"), c.join("b")
	var leader *etcd
	c.await("a leader", func() bool {
		for _, server := range c.servers {
			if _, member := server.state(); member != nil && member.leads() {
				leader = member
			}
		}
		return leader != nil
	})
	leader.Server.Backend().BatchTx().LockOutsideApply()
	go leader.GetLogger().Fatal("failed to commit tx", zap.Error(syscall.ENOSPC))
	c.awaitNotice(a, b, 1)
	c.awaitServers()
}

func TestAMemberWaitsForAFolderThatItCannotUse(t *testing.T) {
	c := startCluster(t, 1)
	c.servers[0].Close()
	obstacle := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	c.dirs[0] = obstacle
	c.start(0)
	c.await("the problem to show", func() bool { return errors.Is(c.servers[0].Problem(), errScratch) })
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	c.awaitServers()
	if err := c.servers[0].Problem(); err != nil {
		t.Error(err)
	}
}

// Bug 175: every incarnation that failed kept its memory, and there was no end to them.
func TestAMemberThatKeepsFailingStopsAndSaysSo(t *testing.T) {
	c := startCluster(t, 3)
	a, b := c.join("a"), c.join("b")
	server := c.servers[0]
	var failed *etcd
	server.abandoned.Store(maxAbandoned - 2)
	for range 2 {
		c.await("another incarnation", func() bool {
			_, member := server.state()
			if member == nil || member == failed {
				return false
			}
			failed = member
			return true
		})
		failed.Server.Backend().BatchTx().LockOutsideApply()
		go failed.GetLogger().Fatal("failed to commit tx", zap.Error(syscall.ENOSPC))
	}
	c.await("the member to give up", func() bool { return errors.Is(server.Problem(), ErrGaveUp) })
	c.awaitNotice(a, b, 1)
	server.Close()
	c.start(0)
	c.awaitServers()
}

// Bug 175: on a disk that reported free space but refused writes, every start failed, until the member stopped for good.
// The limit on a file's size stands for a quota. It holds for the whole process, so this test is not parallel.
func TestAFailedMemberStartsNoOtherWhileWritesAreRefused(t *testing.T) {
	server := &Server{ServerConfig: ServerConfig{Dir: t.TempDir()}}
	server.abandoned.Store(1)
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	prepare := func(limit syscall.Rlimit) error {
		if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
			t.Fatal(err)
		}
		return server.prepareScratch()
	}
	refused, accepted := prepare(syscall.Rlimit{Cur: 1 << 20, Max: usual.Max}), prepare(usual)
	if !errors.Is(refused, syscall.EFBIG) || accepted != nil {
		t.Errorf("got %v while writes were refused, and %v afterwards", refused, accepted)
	}
	if left, err := os.ReadDir(filepath.Join(server.Dir, "etcd")); len(left) > 0 || err != nil {
		t.Errorf("the folder holds %v: %v", left, err)
	}
}
