// Package local runs a whole cluster on one machine, a process for each node.
// It backs "tidewater up", the demo, and every test that needs real processes.
package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/ports"
)

// Options describes a local cluster. A count of zero means as many as Dir
// already has, or the default for a new cluster.
type Options struct {
	Dir    string
	Port   int    // of the first gateway; 0 picks a free one
	Binary string // the tidewater program; empty means this one
	Store  string // the object store; empty means a folder in Dir
	Env    []string
	// Security is a folder of certificates and tokens, or empty for none.
	Security string

	Meta, Stream, Query, Index, Gateways int
	// Text is how many text nodes there are, each with a partition of its own. Zero means none.
	Text int
	// Machines, unless zero, replaces those counts with so many nodes that each run every role.
	// Only the first three have the meta role.
	Machines int
	// Zones is how many zones each role's nodes are dealt round. By default there are none.
	Zones int
	// ReadReplica, unless empty, is each gateway's --read-replica.
	ReadReplica string
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Gateways []string `json:"gateways"`
	Nodes    []*Node  `json:"nodes"`
	Security string   `json:"security,omitempty"`
}

const manifestFile = "cluster.json"

// ReadManifest describes the cluster that was started in dir. Its nodes are only data:
// they cannot be asked or signalled.
func ReadManifest(dir string) (m Manifest, err error) {
	path := filepath.Join(dir, manifestFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(data, &m); err != nil {
		return m, fmt.Errorf("reading %s: %w", path, err)
	}
	if len(m.Nodes) == 0 {
		return m, fmt.Errorf("%s lists no nodes", path)
	}
	return m, nil
}

// Node is one process of the cluster.
type Node struct {
	Name      string   `json:"name"`
	Roles     []string `json:"roles"`
	Zone      string   `json:"zone,omitempty"`
	PID       int      `json:"pid"`
	Dir       string   `json:"dir"`
	Argv      []string `json:"argv"`
	StatusURL string   `json:"status_url"`
	Addr      string   `json:"addr"` // at which other nodes reach it

	web    *http.Client
	log    string
	exited chan struct{} // closed when the process with PID has been reaped
}

// URL returns the address of a path on the node's status port, such as "/metrics".
func (n *Node) URL(path string) string { return strings.TrimSuffix(n.StatusURL, "/status") + path }

// HTTP returns a client that the node's status port accepts.
func (n *Node) HTTP() *http.Client { return cmp.Or(n.web, http.DefaultClient) }

// layout holds the base port of each node, by role. It is saved, because a
// node's address is its identity.
type layout map[string][]int

// plan returns the cluster that o describes, keeping the nodes that o.Dir has.
func plan(o Options, claimed *ports.Claims) (*Manifest, error) {
	saved, err := loadLayout(o, claimed)
	if err != nil {
		return nil, err
	}
	zones, err := loadZones(o)
	if err != nil {
		return nil, err
	}
	var metas []string
	machines := saved[machine]
	for _, port := range slices.Concat(saved["meta"], machines[:min(len(machines), metaMachines)]) {
		metas = append(metas, ports.Loopback(port))
	}
	if o.Port == 0 {
		o.Port = claimed.Take(len(saved["gateway"])+len(machines), saved.uses)
	}
	operator, err := auth.CallerIn(o.Security, auth.Admin)
	if err != nil {
		return nil, err
	}
	m, scheme := &Manifest{Security: o.Security}, "http://"
	if o.Security != "" {
		scheme = "https://"
	}
	for _, role := range []string{"meta", "stream", "query", "index", "gateway", machine, "text"} {
		for i, port := range saved[role] {
			name := fmt.Sprintf("%s-%d", role, i+1)
			n := &Node{
				Name: name, Roles: rolesOf(role, i), Dir: filepath.Join(o.Dir, "nodes", name),
				Addr: ports.Loopback(port), StatusURL: scheme + ports.Loopback(port+1) + "/status",
				web: operator.HTTP(), log: filepath.Join(o.Dir, "logs", name+".log"),
			}
			n.Argv = []string{
				o.Binary, "node", "--name", name, "--roles", strings.Join(n.Roles, ","), "--addr", n.Addr, "--dir", n.Dir,
				"--store", cmp.Or(o.Store, filepath.Join(o.Dir, "store")), "--meta", strings.Join(metas, ","),
				"--cores", strconv.Itoa(cores(role, len(saved[role]))),
			}
			if role == "text" {
				n.Argv = append(n.Argv, "--text-partition", fmt.Sprint(i+1, "/", len(saved[role])))
			}
			if zones > 0 {
				n.Zone = fmt.Sprint("zone-", 1+i%zones)
				n.Argv = append(n.Argv, "--zone", n.Zone)
			}
			if o.Security != "" {
				n.Argv = append(n.Argv, "--security", o.Security)
			}
			if slices.Contains(n.Roles, "gateway") {
				m.Gateways = append(m.Gateways, ports.Loopback(o.Port+i))
				n.Argv = append(n.Argv, "--api", m.Gateways[i], "--log-replicas", strconv.Itoa(min(3, len(saved["stream"])+len(machines))))
				if o.ReadReplica != "" {
					n.Argv = append(n.Argv, "--read-replica", o.ReadReplica)
				}
			}
			m.Nodes = append(m.Nodes, n)
		}
	}
	return m, nil
}

// machine stands in a layout, in place of a role, for the nodes that run every role.
const machine = "machine"

// metaMachines is how many of those have the meta role.
const metaMachines = 3

// rolesOf returns the roles of the node at an index in one of a layout's lists.
func rolesOf(role string, index int) []string {
	switch {
	case role != machine:
		return []string{role}
	case index < metaMachines:
		return []string{"meta", "stream", "query", "index", "gateway"}
	}
	return []string{"stream", "query", "index", "gateway"}
}

// cores returns how many cores each of a role's nodes may use. Thirteen runtimes
// that each think they own the machine spend a tenth of it waking idle threads.
// No role needs more than three quarters of it, even in a bulk load. Query nodes
// average under half, but popular regions and compactions fall on them unevenly.
func cores(role string, nodes int) int {
	share := 0.75
	switch role {
	case "meta":
		share = 0
	case "query", "text", machine:
		share = 1
	}
	return max(2, int(math.Round(share*float64(runtime.GOMAXPROCS(0))/float64(nodes))))
}

// loadLayout reads the saved layout, grows it to the counts in o, and saves it.
func loadLayout(o Options, claimed *ports.Claims) (layout, error) {
	path, saved := filepath.Join(o.Dir, "ports.json"), layout{}
	if data, err := os.ReadFile(path); err == nil {
		if err := json.Unmarshal(data, &saved); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, bases := range saved {
		for _, base := range bases {
			claimed.Claim(base)
		}
	}
	// Stay well clear of the gateways' ports, where a neighbour may soon start.
	taken := func(port int) bool { return saved.uses(port) || max(port-o.Port, o.Port-port) < 200 }
	type count struct {
		role           string
		want, standard int
	}
	counts := []count{{"meta", o.Meta, 3}, {"stream", o.Stream, 3}, {"query", o.Query, 3}, {"index", o.Index, 2}, {"gateway", o.Gateways, 2}}
	if o.Machines > 0 || len(saved[machine]) > 0 {
		counts = []count{{machine, o.Machines, 0}}
	}
	if o.Text != 0 {
		counts = append(counts, count{"text", o.Text, 0})
	}
	for _, r := range counts {
		have := len(saved[r.role])
		want := cmp.Or(r.want, have, r.standard)
		if want < have || want < 1 || r.role == "meta" && have > 0 && want != have {
			return nil, fmt.Errorf("%s has %d %s nodes and cannot change to %d", o.Dir, have, r.role, want)
		}
		for range want - have {
			saved[r.role] = append(saved[r.role], claimed.Take(ports.PerNode, taken))
		}
	}
	return saved, writeJSON(path, saved)
}

// loadZones returns the number of zones. It is saved, so that a cluster resumes with the zones that it had.
func loadZones(o Options) (zones int, err error) {
	path := filepath.Join(o.Dir, "zones.json")
	if o.Zones < 0 {
		return 0, fmt.Errorf("a cluster cannot have %d zones", o.Zones)
	}
	if o.Zones > 0 {
		return o.Zones, writeJSON(path, o.Zones)
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &zones)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return zones, nil
}

func (l layout) uses(port int) bool {
	for _, bases := range l {
		for _, base := range bases {
			if port >= base && port < base+ports.PerNode {
				return true
			}
		}
	}
	return false
}

// writeJSON replaces a file in one step, so that no reader sees half of it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err == nil {
		err = os.WriteFile(path+".new", append(data, '\n'), 0o644)
	}
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	return err
}
