// Package sdk_test drives a cluster of real processes with unmodified Milvus SDKs.
package sdk_test

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/local"
	"github.com/parcelbright/tidewater/internal/local/localtest"
)

// Where "make test" installs the SDKs.
const (
	python  = "../../.tools/venv/bin/python"
	nodeSDK = "node_modules/@zilliz/milvus2-sdk-node"
)

func TestStockClients(t *testing.T) {
	require(t, python, nodeSDK)
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways

	t.Run("pymilvus", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, python, "-m", "unittest", "-v", "pymilvus_test")
	})
	t.Run("node", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, "node", "--test", "node.test.js")
	})
	t.Run("readme", func(t *testing.T) {
		t.Parallel()
		example, want := readmeExample(t)
		if got := run(t, gateways, python, "-c", strings.ReplaceAll(example, "127.0.0.1:19530", gateways[0])); got != want {
			t.Errorf("the example prints\n%s\nbut its comments say\n%s", got, want)
		}
	})
}

func require(t *testing.T, paths ...string) {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil && os.Getenv("CI") == "" {
			t.Skipf(`%s is missing; "make test" installs the SDKs`, path)
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

// run runs a program against the cluster, and returns what it prints.
func run(t *testing.T, gateways []string, program string, args ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "TIDEWATER_GATEWAYS="+strings.Join(gateways, ","))
	cmd.Stderr, cmd.WaitDelay = &stderr, time.Second
	stdout, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s\n%s", program, err, stdout, &stderr)
	}
	return string(stdout)
}

// readmeExample returns the README's Python, and what its comments say it prints.
func readmeExample(t *testing.T) (example, output string) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	block := regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(readme)
	if block == nil {
		t.Fatal("the README has no Python example")
	}
	for _, line := range regexp.MustCompile(`(?m)^print\(.*# (.*\n)`).FindAllSubmatch(block[1], -1) {
		output += string(line[1])
	}
	return string(block[1]), output
}
