package bench

import (
	"cmp"
	"io/fs"
	"net/url"
	"path/filepath"
	"strings"

	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// Target is the server under test.
type Target struct {
	// Addresses are its gRPC endpoints.
	Addresses []string
	// Caller is what its API and metrics need, if it is secured.
	Caller auth.Caller
	// AsPymilvus sends calls as stock pymilvus does. The server must then check whether each write is a retry.
	AsPymilvus bool
	// Processes are all that count towards its cost. Without them a run reports
	// only latency and recall.
	Processes []Process
	// Cores is how many it was given. If zero, it is how many its processes on
	// this machine may run on.
	Cores int
	// Dir, if set, holds all that it stores. Whatever lies outside the processes'
	// own folders is taken for the object store.
	Dir string

	// directories are URLs that list its nodes, if it was discovered.
	directories []string
	// dialOptions are added to the usual ones. Tests connect in memory with them.
	dialOptions []grpc.DialOption
}

// Process is one of a server's processes.
type Process struct {
	Role string
	// PID is used if the process is on this machine, and MetricsURL otherwise.
	PID        int
	MetricsURL string
	Dir        string
}

// ReadCluster returns the cluster that "tidewater up" started in dir.
func ReadCluster(dir string) (Target, error) {
	cluster, err := local.ReadManifest(dir)
	if err != nil {
		return Target{}, err
	}
	target := Target{Addresses: cluster.Gateways, Dir: dir}
	for _, n := range cluster.Nodes {
		target.Processes = append(target.Processes, Process{Role: strings.Join(n.Roles, ","), PID: n.PID, MetricsURL: n.URL("/metrics"), Dir: n.Dir})
	}
	return target, nil
}

func (t Target) cores() int {
	allowed := make(map[int]bool)
	for _, p := range t.Processes {
		for _, core := range allowedCores(p.PID) {
			allowed[core] = true
		}
	}
	return cmp.Or(t.Cores, len(allowed))
}

// machines counts the hosts of the processes' metrics.
func (t Target) machines() int {
	hosts := map[string]bool{}
	for _, p := range t.Processes {
		if u, err := url.Parse(p.MetricsURL); err == nil {
			hosts[u.Hostname()] = true
		}
	}
	return len(hosts)
}

func (t Target) nodesWith(role string) (n int) {
	for _, p := range t.Processes {
		if strings.Contains(p.Role, role) {
			n++
		}
	}
	return n
}

// stored returns the bytes on all disks, and the object store's part of them.
func (t Target) stored() (all, objects int64) {
	all = diskBytes(t.Dir)
	objects = all
	for _, p := range t.Processes {
		objects -= diskBytes(p.Dir)
	}
	return all, max(0, objects)
}

// diskBytes sums the files under dir. Files come and go meanwhile, so it skips
// what it cannot read.
func diskBytes(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
