// Package console looks at a running cluster's console in a real browser.
package console

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// expect loads the page until, after its scripts have run, it holds all of want.
func expect(t *testing.T, browser, url string, want ...string) {
	t.Helper()
	profile, err := os.MkdirTemp("", "tidewater-browser")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(profile) // It may fail, since the browser's helpers outlive it and still write there.
	args := []string{
		"--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + profile, "--virtual-time-budget=2500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	for deadline := time.Now().Add(2 * time.Minute); ; {
		page, err := load(t.Context(), browser, args)
		var lacking []string
		for _, text := range want {
			if !strings.Contains(string(page), text) {
				lacking = append(lacking, text)
			}
		}
		if lacking == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the page lacks %q (%v):\n%s", lacking, err, page)
		}
	}
}

// load runs the browser once, and gives up on one that hangs.
func load(ctx context.Context, browser string, args []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, browser, args...)
	cmd.WaitDelay = time.Second
	return cmd.Output()
}

func TestTheConsoleShowsHealthSearchesAndAStall(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on the PATH, and no -short")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary := localtest.Build(t)
	cluster := localtest.Start(t, local.Options{Binary: binary, Meta: 1, Query: 1, Index: 1, Gateways: 1})
	c, err := client.Dial(cluster.Gateways...)
	check(err)
	defer c.Close()
	rows, err := client.Create[int64](t.Context(), c, client.Spec{Name: "shop", Dim: 1, Shards: 1})
	check(err)
	_, err = rows.Insert(t.Context(),
		client.Row[int64]{Key: 1, Vector: []float32{0}}, client.Row[int64]{Key: 2, Vector: []float32{3}, Fields: map[string]any{"title": "<b>oak table"}})
	check(err)
	check(rows.Flush(t.Context()))

	url := cluster.ConsoleURL()
	expect(t, browser, url+"?collection=shop&like=1", "All 7 nodes are up", "2 rows from a strong search", "9.000", "<th>title</th>", "&lt;b&gt;oak table")
	expect(t, browser, url+"?page=rows&collection=shop&after=1", "1 row from a strong query", "oak table")
	expect(t, browser, url+"?page=collections", "shop/0", ">taking writes<", "stores 2 rows", "primary key", "FloatVector (1)")
	expect(t, browser, url+"?page=nodes", "gateway-1", "the formats of version", `title="Commit `)
	expect(t, browser, url, `<path d="M`, `<text class="level"`, `<text class="time"`) // A new page has the history already.
	queryNode := cluster.WithRole("query")[0]
	queryNode.Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // A signal takes a moment.
	brief, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, _ = rows.Query(brief, 5, client.Options{Filter: `title == "secret"`})
	queryNode.Signal(syscall.SIGCONT)
	expect(t, browser, url+"?page=slow", "These took over 250 ms", "<td>Query</td>", "title == ?")
	expect(t, browser, url+"?page=usage", "<td>(anybody)</td><td>shop</td>")
	_, err = rows.Ban(t.Context(), "counterfeit", 2)
	check(err)
	expect(t, browser, url+"?page=takedowns&collection=shop&key=2", "<th>Bytes erased</th>", "counterfeit", "CreateCollection")
	status := func() (string, error) {
		out, err := exec.Command(binary, "status", "--node", cluster.Dir).CombinedOutput()
		return string(out), err
	}
	if out, err := status(); err != nil || !strings.Contains(out, "shop/0") {
		t.Errorf("tidewater status: %v\n%s", err, out)
	}

	for _, n := range cluster.WithRole("stream")[:2] {
		n.Signal(syscall.SIGSTOP)
	}
	expect(t, browser, url, "Shard shop/0 is stalled.", "STALLED", "stream-1 is ")
	if out, err := status(); err == nil || !strings.Contains(out, "STALLED") {
		t.Errorf("tidewater status with a stalled shard: %v\n%s", err, out)
	}
}
