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
