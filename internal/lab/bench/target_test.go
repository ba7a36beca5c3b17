package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func TestRemoteNodeIsMeasuredByItsMetrics(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			fmt.Fprint(w, "# HELP x\nprocess_cpu_seconds_total 1.5\nprocess_resident_memory_bytes 2e+06\n")
		}
	}))
	defer server.Close()
	dir := t.TempDir()
	cluster := fmt.Sprintf(`{"gateways": ["a:1"], "nodes": [{"roles": ["query"], "status_url": "%s/status"}]}`, server.URL)
	if err := os.WriteFile(filepath.Join(dir, "cluster.json"), []byte(cluster), 0o600); err != nil {
		t.Fatal(err)
	}
	target, err := ReadCluster(dir)
	if err != nil {
		t.Fatal(err)
	}
	if got := target.read(t.Context(), target.Processes[0]); got.cpu != 1.5 || got.memory != 2e6 {
		t.Errorf("read %+v", got)
	}
	if all, objects := target.stored(); all != int64(len(cluster)) || objects != all {
		t.Errorf("%d bytes stored and %d in the object store, want %d for both", all, objects, len(cluster))
	}
}
