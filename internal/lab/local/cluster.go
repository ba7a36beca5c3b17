package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/ports"
)

// Cluster is a running local cluster. It never restarts a node by itself.
// Different nodes may be driven from different goroutines.
type Cluster struct {
	Manifest
	Dir     string
	env     []string
	claimed ports.Claims
}

// Start starts or resumes a cluster, waits until every node is ready, and then
// writes cluster.json.
func Start(ctx context.Context, o Options) (c *Cluster, err error) {
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if o.Security != "" {
		if o.Security, err = filepath.Abs(o.Security); err != nil {
			return nil, err
		}
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(filepath.Join(o.Dir, "logs"), 0o755); err != nil {
		return nil, err
	}
	c = &Cluster{Dir: o.Dir, env: o.Env}
	manifest, err := plan(o, &c.claimed)
	if err != nil {
		c.claimed.Release()
		return nil, err
	}
	c.Manifest = *manifest
	if status, err := c.Nodes[0].Status(ctx); err == nil {
		c.claimed.Release()
		return nil, fmt.Errorf("the cluster in %s is already running: %s is process %d", o.Dir, status.Name, status.PID)
	}
	path := filepath.Join(o.Dir, manifestFile)
	err = os.RemoveAll(path)
	for i := 0; err == nil && i < len(c.Nodes); i++ {
		err = c.Launch(c.Nodes[i])
	}
	if err == nil {
		err = c.AwaitReady(ctx, c.Nodes...)
	}
	if err == nil {
		err = writeJSON(path, c.Manifest)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// WithRole returns the nodes that have a role.
func (c *Cluster) WithRole(role string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !slices.Contains(n.Roles, role) })
}

// ConsoleURL returns the address of the first gateway's web console.
func (c *Cluster) ConsoleURL() string {
	return c.WithRole("gateway")[0].URL("/console/")
}

// Launch starts the process of a node that is not running.
func (c *Cluster) Launch(n *Node) error {
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), c.env...), log, log, dieWithParent()
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		defer log.Close()
		// Linux kills the node when the thread that started it ends, so that thread must outlive it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err != nil || cmd.Wait() == nil {
			return
		}
		if cmd.ProcessState.ExitCode() < 0 { // A node that a signal ends cannot log why.
			slog.New(slog.NewJSONHandler(log, nil)).Info("a signal ended the process", "node", n.Name, "pid", cmd.Process.Pid, "status", cmd.ProcessState.String())
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	n.PID, n.exited = cmd.Process.Pid, exited
	return nil
}

// AwaitReady waits until each of nodes has said that it is ready.
func (c *Cluster) AwaitReady(ctx context.Context, nodes ...*Node) error {
	for _, n := range nodes {
		for {
			if status, err := n.Status(ctx); err == nil && status.Ready && status.PID == n.PID {
				break
			}
			select {
			case <-n.exited:
				return fmt.Errorf("%s exited before it was ready; the end of %s:\n%s", n.Name, n.log, n.LogTail())
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready: %w; the end of %s:\n%s", n.Name, ctx.Err(), n.log, n.LogTail())
			case <-time.After(pollEvery):
			}
		}
	}
	return nil
}

const (
	pollEvery = 25 * time.Millisecond
	// stopGrace is how long a node gets to stop by itself.
	stopGrace = 5 * time.Second
)

// Stop ends every node and waits for it.
func (c *Cluster) Stop() {
	var wg sync.WaitGroup
	for _, n := range c.Nodes {
		wg.Go(n.stop)
	}
	wg.Wait()
	c.claimed.Release()
}

func (n *Node) stop() {
	if !n.Running() {
		n.stopSuccessor()
		return
	}
	n.Signal(syscall.SIGTERM)
	n.Signal(syscall.SIGCONT)
	select {
	case <-n.exited:
	case <-time.After(stopGrace):
		n.Kill()
	}
}

// stopSuccessor ends the process that somebody else started from the node's Argv,
// if there is one. Left running, it would keep the cluster from resuming.
func (n *Node) stopSuccessor() {
	ctx, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	for {
		status, err := n.Status(ctx)
		if err != nil || status.Dir != n.Dir || syscall.Kill(status.PID, syscall.SIGTERM) != nil {
			return
		}
		time.Sleep(pollEvery)
	}
}

// Running reports whether the node's process is alive, if only paused.
func (n *Node) Running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.exited != nil
	}
}

// Signal signals the node's process, if it has one.
func (n *Node) Signal(signal syscall.Signal) {
	if n.Running() {
		_ = syscall.Kill(n.PID, signal) // it can fail only if the process has just ended
	}
}

// Pause stops the node's process until it gets SIGCONT, and waits until it has stopped.
// On a busy machine its threads run on for some time after the signal was sent.
func (n *Node) Pause() {
	n.Signal(syscall.SIGSTOP)
	for n.Running() && hasRunningThread(n.PID) {
		time.Sleep(time.Millisecond)
	}
}

// hasRunningThread reports whether some thread of a process has not stopped. Only Linux says.
func hasRunningThread(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte("\nState:\tT"))
	})
}

// Kill crashes the node's process and waits until it is gone.
func (n *Node) Kill() {
	if n.Running() {
		n.Signal(syscall.SIGKILL)
		<-n.exited
	}
}

// LogTail returns the last few lines that the node logged.
func (n *Node) LogTail() string {
	data, _ := os.ReadFile(n.log)
	return string(data[max(0, len(data)-2000):])
}

// Status asks the node how it is.
func (n *Node) Status(ctx context.Context) (status protocol.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.StatusURL, nil)
	if err != nil {
		return status, err
	}
	reply, err := n.web.Do(request)
	if err != nil {
		return status, err
	}
	err = json.NewDecoder(reply.Body).Decode(&status)
	return status, errors.Join(err, reply.Body.Close())
}
