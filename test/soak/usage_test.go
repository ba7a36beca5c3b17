package soak

import (
	"context"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// usage is what a cluster holds at one moment: heaps and disks by role, the store by folder, and etcd.
type usage map[string]float64

// These measures are totals since the start: what the index nodes have allocated, the rows that they have had to seal or have rewritten, and their seals.
const indexBytes, indexRows, indexSeals = "total bytes", "total rows", "total seals"

// meter measures a cluster, from one goroutine.
type meter struct {
	cluster   *local.Cluster
	batches   int            // how many have been written
	firstSeen map[string]int // how many batches had been written when each file was first seen
}

// allowedHorizon is how much of the horizon the checks allow for. One that is long for the run must fail it.
func allowedHorizon() time.Duration { return min(*horizon, *duration/9) }

// see notes that a file exists, and reports whether the churn should have removed it by now.
func (m *meter) see(path string) (old bool) {
	if _, seen := m.firstSeen[path]; !seen {
		m.firstSeen[path] = m.batches
	}
	return m.batches-m.firstSeen[path] > int((allowedHorizon()+oldAfter)/batchEvery)
}

func (m *meter) measure(ctx context.Context) (usage, error) {
	cluster, oldViews := m.cluster, 0
	u := usage{indexRows: float64(m.batches * batchRows)}
	eachFile(filepath.Join(cluster.Dir, "store"), func(path string, kb float64) {
		folder, _, _ := strings.Cut(path, "/")
		isView := strings.Contains(path, "/views/records/")
		if folder != ".drafts" { // A sample meets a large put that is under way only by chance. A draft's size counts once it is old.
			u["store KB: "+folder] += kb
		}
		if isView {
			u["store objects: views"]++
		} else {
			u["store objects: "+folder]++
		}
		if strings.HasSuffix(path, ".base") {
			u["store objects: bases"]++
		}
		old := m.see(path) && folder != "catalog" // That is pruned by count, and not by age.
		if old && isView {
			oldViews++
			old = oldViews > viewBlock
		}
		if old {
			u["old store KB: "+folder] += kb
			u["old store objects: "+folder]++
		}
	})
	for _, node := range cluster.Nodes {
		role := node.Roles[0]
		eachFile(node.Dir, func(path string, kb float64) {
			u["disk KB: "+role] += kb
			if role == "query" && m.see(filepath.Join(node.Dir, path)) {
				u["old disk KB: query"] += kb
			}
		})
		u["disk KB: "+role] += unlinkedKB(node.PID)
		if _, err := localtest.Get(node, "/debug/pprof/heap?gc=1"); err != nil {
			return nil, err
		}
		metrics, err := localtest.Metrics(node)
		if err != nil {
			return nil, err
		}
		if role == "index" {
			u[indexBytes] += metrics["go_memstats_alloc_bytes_total"]
			u[indexSeals] += metrics[`tidewater_index_job_seconds_count{job="seal",outcome="done"}`]
			u[indexRows] += metrics["tidewater_index_rewritten_rows_total"]
		}
		u["heap KB: "+role] += metrics["go_memstats_heap_alloc_bytes"] / 1000
		u["goroutines: "+role] += metrics["go_goroutines"]
		u["metric series: "+role] += float64(len(metrics))
	}
	keys, err := etcdKeys(ctx, cluster.WithRole(meta.MetaRole)[0])
	u["etcd keys"] = float64(keys)
	return u, err
}

func eachFile(dir string, visit func(path string, kb float64)) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error { // Files come and go.
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			visit(path, float64(info.Size())/1000)
		}
		return nil
	})
}

// unlinkedKB returns the size of the files that a process holds open and that have no name, or zero if there is no /proc.
func unlinkedKB(pid int) (kb float64) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		if info, err := os.Stat(descriptor); err == nil && strings.HasSuffix(target, "(deleted)") {
			kb += float64(info.Size()) / 1000
		}
	}
	return kb
}

func etcdKeys(ctx context.Context, node *local.Node) (int64, error) {
	addr := netip.MustParseAddrPort(node.Addr)
	conn, err := grpc.NewClient(netip.AddrPortFrom(addr.Addr(), addr.Port()+2).String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	reply, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true})
	return reply.GetCount(), err
}
