package local

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A thread ends with a goroutine that is locked to it, as those of cpu.Run do.
func TestANodeOutlivesTheThreadThatLaunchedItAndItsSignalIsLogged(t *testing.T) {
	n := &Node{Argv: []string{"sleep", "600"}, log: filepath.Join(t.TempDir(), "log")}
	launched := make(chan int)
	var launch func()
	launch = func() {
		runtime.LockOSThread()
		if syscall.Gettid() == os.Getpid() { // The main thread never ends.
			go launch()
			<-t.Context().Done()
			runtime.UnlockOSThread()
			return
		}
		if err := new(Cluster).Launch(n); err != nil {
			t.Error(err)
		}
		launched <- syscall.Gettid()
	}
	go launch()
	thread := fmt.Sprintf("/proc/self/task/%d", <-launched)
	if t.Failed() {
		return
	}
	for _, err := os.Stat(thread); err == nil; _, err = os.Stat(thread) {
		time.Sleep(time.Millisecond)
	}
	n.Signal(syscall.SIGTERM)
	<-n.exited
	if log := n.LogTail(); !strings.Contains(log, "signal: terminated") {
		t.Errorf("the node should have lived until SIGTERM, and its log has %q", log)
	}
}
