//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	nodePort, statusPort, apiPort = ":7530", ":7531", ":19530"
	metaNodes                     = 3
	// slowQuery is the limit that the scenarios set for reads, so that each miss is logged with its stages.
	slowQuery = "60ms"
	// askLimit is ample for a node that is running, and keeps a paused one from holding up an event.
	askLimit = 500 * time.Millisecond
)

// A node is a process of the cluster, or the store's.
type node struct {
	name, role, zone, host string
	meta                   bool
	argv, env              []string
	log                    string
	delayed                bool // see divert

	mu      sync.Mutex // guards the rest
	process *exec.Cmd  // nil while it is down
	spent   float64    // processor seconds, by its earlier processes
	pauses  int        // that are in force
}

func (n *node) start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.argv[0], n.argv[1:]...)
	if n.role == "store" {
		cmd.Args[0] = storeProcess
	}
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), n.env...), log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	n.process = cmd
	return nil
}

func (n *node) kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.spent += processorSeconds(n.process.Process.Pid)
		_ = n.process.Process.Kill() // It may have died by itself.
		go n.process.Wait()
		n.process = nil
	}
}

// pause stops a node, and returns when the time is up. Pauses may overlap.
func (n *node) pause(ctx context.Context, d time.Duration) {
	change := func(by int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.pauses += by
		if n.process != nil && n.pauses > 0 {
			_ = n.process.Process.Signal(syscall.SIGSTOP)
		} else if n.process != nil {
			_ = n.process.Process.Signal(syscall.SIGCONT)
		}
	}
	change(1)
	_ = wait.Sleep(ctx, d) // It is woken in either case.
	change(-1)
}

func (n *node) running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil && n.pauses == 0
}

// died reports whether the node's process has ended without being killed by the rig.
func (n *node) died() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil && processStat(n.process.Process.Pid).State == "Z"
}

func (n *node) processorSeconds() float64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return n.spent
	}
	return n.spent + processorSeconds(n.process.Process.Pid)
}

func processorSeconds(pid int) float64 { return processStat(pid).CPUTime() }

// processStat returns zeros for a process that has gone.
func processStat(pid int) (stat procfs.ProcStat) {
	if p, err := procfs.NewProc(pid); err == nil {
		stat, _ = p.Stat()
	}
	return stat
}

// direct ignores any proxy that the environment names, since none can be reached from the rig's namespace.
var direct = &http.Client{Transport: &http.Transport{DisableCompression: true}}

func request(ctx context.Context, limit time.Duration, method, url string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, reply)
	}
	return reply, err
}

func (n *node) get(ctx context.Context, limit time.Duration, path string) ([]byte, error) {
	return request(ctx, limit, http.MethodGet, "http://"+n.host+statusPort+path, nil)
}

// status is empty if the node does not answer.
func (n *node) status(ctx context.Context) (status protocol.Status) {
	if n.running() {
		reply, _ := n.get(ctx, askLimit, "/status")
		_ = json.Unmarshal(reply, &status)
	}
	return status
}

type cluster struct {
	nodes []*node
	store *node
	// peer speaks to the stream nodes as the coordinator does.
	peer *transport.Network
}

func planCluster(o *options, dataDir string) *cluster {
	c := &cluster{store: &node{name: "store", role: "store", log: filepath.Join(o.out, "logs", "store.log"),
		argv: []string{"/proc/self/exe", filepath.Join(o.out, storeLog)}}}
	var metas []string
	counts := map[string]int{"stream": o.Streams, "query": o.Query, "index": o.Index, "gateway": o.Gateways}
	for r, role := range []string{"stream", "query", "index", "gateway"} {
		for i := range counts[role] {
			n := &node{name: fmt.Sprint(role, "-", i+1), role: role, host: fmt.Sprintf("10.61.%d.%d", r+1, i+1), meta: role == "stream" && i < metaNodes}
			if o.Zones > 0 {
				n.zone = fmt.Sprint("zone-", 1+i%o.Zones)
			}
			if n.meta {
				metas = append(metas, n.host+nodePort)
			}
			c.nodes = append(c.nodes, n)
		}
	}
	for _, n := range c.nodes {
		roles, cores := n.role, o.Cores
		if n.meta {
			roles += ",meta"
		}
		if n.role == "index" {
			cores *= 2
		}
		n.argv = n.inNamespace(o.Binary, "node", "--name", n.name, "--roles", roles, "--addr", n.host+nodePort, "--zone", n.zone, "--insecure",
			"--dir", filepath.Join(dataDir, n.name), "--store", storeURL(), "--meta", strings.Join(metas, ","), "--cores", strconv.Itoa(cores))
		if n.role == "gateway" {
			n.argv = append(n.argv, "--api", n.host+apiPort, "--read-replica", o.ReadReplica, "--log-replicas", "3", "--slow-query", slowQuery)
		}
		n.env = []string{"AWS_ACCESS_KEY_ID=" + n.name, "AWS_SECRET_ACCESS_KEY=unchecked", "NO_PROXY=*",
			fmt.Sprintf("TIDEWATER_SEAL=%.0f,2s", fullSealRows/o.Scale)}
		n.log = filepath.Join(o.out, "logs", n.name+".log")
	}
	return c
}

// start returns once every node is ready.
func (c *cluster) start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := c.store.start(); err != nil {
		return err
	}
	for _, n := range c.nodes {
		if err := n.connect(); err != nil {
			return err
		}
	}
	for _, n := range c.nodes {
		if err := n.start(); err != nil {
			return err
		}
	}
	for _, n := range c.nodes {
		for !n.status(ctx).Ready {
			if n.died() || wait.Sleep(ctx, 100*time.Millisecond) != nil {
				return fmt.Errorf("%s did not become ready; see %s", n.name, n.log)
			}
		}
	}
	id, err := request(ctx, askLimit, http.MethodGet, fmt.Sprintf("http://%s:%d/tidewater/%s", routerHost, storePort, blob.ClusterIDObject), nil)
	if err != nil {
		return err
	}
	c.peer, err = transport.Listen(transport.Config{Addr: routerHost + nodePort, Cluster: string(id), Log: slog.New(slog.DiscardHandler)})
	return err
}

func (c *cluster) stop() {
	if c.peer != nil {
		c.peer.Close()
	}
	for _, n := range append(slices.Clone(c.nodes), c.store) {
		n.kill()
	}
}

func (c *cluster) setConditions(ctx context.Context, to conditions) error {
	body, err := json.Marshal(to)
	if err == nil {
		_, err = request(ctx, 5*time.Second, http.MethodPost, fmt.Sprintf("http://%s:%d%s", routerHost, storePort, conditionsPath), body)
	}
	return err
}

// named returns the nodes that have a name, a role or a zone, or all of them.
func (c *cluster) named(who string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return who != "all" && who != n.name && who != n.role && who != n.zone
	})
}

// find is like named, but also knows the coordinator and a leader. Of the leaders it prefers one that is not the coordinator.
func (c *cluster) find(ctx context.Context, who string) ([]*node, error) {
	found := c.named(who)
	if who == "leader" || who == "coordinator" {
		for _, n := range c.named("stream") {
			status := n.status(ctx)
			leads := who == "leader" && len(status.LeaderOf) > 0
			if leads && (len(found) == 0 || !status.Coordinator) || who == "coordinator" && status.Coordinator {
				found = []*node{n}
			}
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("no node is %q", who)
	}
	return found, nil
}

// moveLead has the node with the most leads hand one to the voter with the fewest, and says which nodes those were.
func (c *cluster) moveLead(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	leads, names := map[transport.Addr][]protocol.Standing{}, map[transport.Addr]string{}
	var from transport.Addr
	for _, n := range c.named("stream") {
		if !n.running() {
			continue
		}
		addr := transport.Addr(n.host + nodePort)
		standings, err := protocol.StandingsMethod.Call(ctx, c.peer, addr, struct{}{})
		if err != nil {
			return "", err
		}
		names[addr] = n.name
		leads[addr] = slices.DeleteFunc(standings.Replicas, func(s protocol.Standing) bool { return !s.Leading })
		if len(leads[addr]) > len(leads[from]) {
			from = addr
		}
	}
	var move protocol.HandOver
	for _, lead := range leads[from] {
		for _, voter := range lead.Voters {
			if voter != from && names[voter] != "" && (move.To == "" || len(leads[voter]) < len(leads[move.To])) {
				move = protocol.HandOver{Shard: lead.Shard, Term: lead.Term, To: voter}
			}
		}
	}
	if move.To == "" {
		return "", errors.New("no lead can be moved")
	}
	// The coordinator also begins by having each read replica reach the heir. A gateway without one refuses, which does no harm.
	for _, n := range c.named("gateway") {
		if n.running() {
			_, _ = protocol.ReachMethod.Call(ctx, c.peer, transport.Addr(n.host+nodePort), move.To)
		}
	}
	_, err := protocol.HandOverMethod.Call(ctx, c.peer, from, move)
	return names[from] + " to " + names[move.To], err
}
