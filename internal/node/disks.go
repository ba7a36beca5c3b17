package node

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// disks are the file systems that a node watches. Either may be nil.
type disks struct{ own, store *disk.Monitor }

// openDisks measures the node's folder if a role writes there, and the object store's folder
// if there is one and a role plans by it.
func (n *node) openDisks() (d disks) {
	plans := n.has(meta.MetaRole) || n.has(meta.StreamRole)
	if plans || n.has(meta.QueryRole) {
		d.own = n.monitor("node", n.Dir)
	}
	if folder := blob.Folder(n.Store); plans && folder != "" {
		d.store = n.monitor("store", folder)
	}
	return d
}

func (n *node) monitor(label, path string) *disk.Monitor {
	m := disk.NewMonitor(path)
	gauge := func(name, help string, value func(disk.Space) int64) {
		opts := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"disk": label}}
		n.metrics.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return float64(value(m.Space())) }))
	}
	gauge("tidewater_disk_free_bytes", "Free space under this node's folder, or the object store's.", func(s disk.Space) int64 { return s.Free })
	gauge("tidewater_disk_reserve_bytes", "Free space that inserts must leave.", disk.Space.Reserve)
	return m
}

func (d disks) all() (monitors []*disk.Monitor) {
	for _, m := range []*disk.Monitor{d.own, d.store} {
		if m != nil {
			monitors = append(monitors, m)
		}
	}
	return monitors
}

// diskProblems lists the disks that are full or nearly so. The meta nodes speak for the object store.
func (n *node) diskProblems(d disks) (problems []protocol.Problem) {
	if !n.has(meta.MetaRole) || d.store.Space().Device == d.own.Space().Device {
		d.store = nil
	}
	for _, m := range d.all() {
		if s := m.Space(); s.NearlyFull() {
			problems = append(problems, protocol.Problem{
				Kind:   "disk_nearly_full",
				Detail: fmt.Sprintf("the disk under %s has %d MiB free of %d, and should keep %d in reserve", m.Path, s.Free>>20, s.Total>>20, s.Reserve()>>20),
			})
		}
	}
	return problems
}
