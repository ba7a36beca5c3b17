package blob

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

// startSeaweedFS runs a real S3 server, with fsync on, and returns its endpoint.
func startSeaweedFS(t *testing.T) string {
	weed, _ := filepath.Abs("../../../.tools/weed")
	if _, err := os.Stat(weed); err != nil || testing.Short() {
		t.Skip("needs SeaweedFS, which `make test` builds, and no -short")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
	dir := t.TempDir()
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-filer", "-s3",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3.port.iceberg=0", "-s3.port.lance=0",
		"-filer.localSocket=" + filepath.Join(dir, "f"), "-s3.localSocket=" + filepath.Join(dir, "s"),
	}
	port := portstest.Take(t, 8)
	for i, part := range []string{"master", "volume", "filer", "s3"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir, server.Stdout, server.Stderr = dir, &log, &log
	must(t, server.Start())
	t.Cleanup(func() {
		if server.Wait(); t.Failed() {
			t.Logf("SeaweedFS's last words:\n%s", log.Bytes()[max(0, log.Len()-4000):])
		}
	})

	endpoint := fmt.Sprint("http://127.0.0.1:", port+6)
	probe := open(t, "s3://probe?endpoint="+endpoint)
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := probe.Put(t.Context(), fmt.Sprint(time.Now().UnixNano()), make([]byte, 10_000))
		if err == nil {
			break
		} else if time.Since(start) > 2*time.Minute {
			t.Fatal("SeaweedFS did not start: ", err)
		}
	}
	shell := exec.CommandContext(t.Context(), weed, "shell",
		fmt.Sprintf("-master=127.0.0.1:%d.%d", port, port+1), fmt.Sprintf("-filer=127.0.0.1:%d.%d", port+4, port+5))
	shell.Env = append(os.Environ(), "HOME="+dir)
	shell.Stdin = strings.NewReader("fs.configure -locationPrefix=/buckets/ -fsync -apply\n")
	if out, err := shell.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("fsync")) {
		t.Fatalf("cannot turn fsync on: %v\n%s", err, out)
	}
	return endpoint
}
