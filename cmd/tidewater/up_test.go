package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func start(t *testing.T, argv ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return cmd
}

func TestUpStopsARestartedNodeTooAndResumes(t *testing.T) {
	binary, dir := localtest.Build(t), t.TempDir()
	up := func(flags ...string) (*exec.Cmd, local.Manifest) {
		path, manifest := filepath.Join(dir, "cluster.json"), local.Manifest{}
		os.Remove(path)
		cmd := start(t, append([]string{binary, "up", "--dir", dir, "--port", "0"}, flags...)...)
		waittest.Until(t, "cluster.json", func() bool {
			data, _ := os.ReadFile(path)
			return json.Unmarshal(data, &manifest) == nil
		})
		return cmd, manifest
	}
	stop := func(cmds ...*exec.Cmd) {
		cmds[0].Process.Signal(syscall.SIGTERM)
		for _, cmd := range cmds {
			if err := cmd.Wait(); err != nil {
				t.Errorf("%v: %v", cmd.Args, err)
			}
		}
	}

	first, manifest := up("--meta=1", "--stream=1", "--query=1", "--index=1", "--gateways=1")
	victim := manifest.Nodes[1]
	syscall.Kill(victim.PID, syscall.SIGKILL)
	waittest.Until(t, "the node to die", func() bool { return syscall.Kill(victim.PID, 0) != nil })
	restarted := start(t, victim.Argv...)
	waittest.Until(t, "the node to be ready", func() bool {
		var status struct{ Ready bool }
		return askNode(t.Context(), "GET", victim.StatusURL, "/status", &status) == nil && status.Ready
	})
	stop(first, restarted)

	second, resumed := up()
	if stop(second); len(resumed.Nodes) != 5 || resumed.Nodes[1].Addr != victim.Addr {
		t.Errorf("resumed with other nodes: %+v", resumed.Nodes)
	}
}
