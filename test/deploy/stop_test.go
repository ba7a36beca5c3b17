package deploy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/ports"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

// drainTime is how long the manual says that a stopping gateway waits for calls.
const drainTime = time.Second

func TestAStoppingNodeAnswersItsCallsInFlight(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a node")
	}
	program := localtest.Build(t)
	await(t, "a trial in which the machine does not stall", func() bool {
		reply, took := deleteAcrossSIGTERM(t, program)
		succeeded := strings.Contains(reply, `"code":0`)
		if !succeeded && took < drainTime {
			t.Fatalf("the delete got %q", reply)
		}
		return succeeded
	})
}

// deleteAcrossSIGTERM starts a node, begins a delete, and sends its body once the node has begun to stop.
// It returns the reply, and how long after the signal that came.
func deleteAcrossSIGTERM(t *testing.T, program string) (string, time.Duration) {
	dir, port := t.TempDir(), portstest.Take(t, 5)
	api := ports.Loopback(port + 4)
	node := exec.CommandContext(t.Context(), program, "node", "--cores", "2", "--addr", ports.Loopback(port), "--api", api, "--dir", dir+"/node", "--store", dir+"/store")
	must(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // It may have been killed.
	listening := func() bool {
		conn, err := net.Dial("tcp", api)
		return err == nil && conn.Close() == nil
	}
	await(t, "the port to open", listening)
	created, err := http.Post("http://"+api+"/v2/vectordb/collections/create", "application/json", strings.NewReader(`{"collectionName": "a", "dimension": 3}`))
	must(t, err)
	must(t, created.Body.Close())

	conn, err := net.Dial("tcp", api)
	must(t, err)
	defer conn.Close()
	const body = `{"collectionName": "a", "filter": "id in [1]"}`
	_, err = fmt.Fprintf(conn, "POST /v2/vectordb/entities/delete HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", api, len(body))
	must(t, err)
	replies := bufio.NewReader(conn)
	_, err = http.ReadResponse(replies, nil) // 100 Continue shows that the handler is running.
	must(t, err)

	signalled := time.Now()
	must(t, node.Process.Signal(syscall.SIGTERM))
	await(t, "the port to shut", func() bool { return !listening() })
	_, _ = io.WriteString(conn, body) // A broken connection shows as an empty reply.
	reply, _ := io.ReadAll(replies)
	return string(reply), time.Since(signalled)
}
