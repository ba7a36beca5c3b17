// Package sdk_test drives a cluster of real processes with unmodified Milvus SDKs.
package sdk_test

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// Where "make test" installs the SDKs.
const (
	python      = "../../.tools/venv/bin/python"
	llamaPython = "../../.tools/llamaindex/bin/python"
	nodeSDK     = "node_modules/@zilliz/milvus2-sdk-node"
	goSDK       = "../../.tools/goclient.test"
	oldGo       = "../../.tools/oldgo"
	javaSDK     = "../../.tools/java"
)

// -vectordbbench shows that VectorDBBench runs unmodified; it has found no bug in the server, and no other gain was
// measured. It is off because the tool takes 1.3 GB to install. Give it, through make vectordbbench, after a change to
// the Milvus API. See journal/api/rest-and-clients.md.
var vectorDBBench = flag.String("vectordbbench", "", "the Python that has VectorDBBench; without it, that test is skipped")

func TestStockClients(t *testing.T) {
	require(t, python, nodeSDK, goSDK)
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways

	t.Run("pymilvus", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, python, "-m", "unittest", "-v", "pymilvus_test")
	})
	t.Run("pages", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, python, "-m", "unittest", "-v", "pages_test")
	})
	t.Run("hybrid", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, python, "-m", "unittest", "-v", "hybrid_test")
	})
	t.Run("node", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, "node", "--test", "node.test.js")
	})
	t.Run("go", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, goSDK)
	})
	t.Run("langchain", func(t *testing.T) {
		t.Parallel()
		run(t, gateways, python, "-m", "unittest", "-v", "langchain_test")
	})
	t.Run("llamaindex", func(t *testing.T) {
		require(t, llamaPython)
		t.Parallel()
		run(t, gateways, llamaPython, "-m", "unittest", "-v", "llamaindex_test")
	})
	t.Run("curl", func(t *testing.T) {
		t.Parallel()
		testREST(t, gateways, "http")
		testCurlExample(t, gateways)
	})
	t.Run("REST under load", func(t *testing.T) {
		t.Parallel()
		testRESTUnderLoad(t, gateways)
	})
	for name, document := range map[string]string{
		"readme": "README.md", "guide to pages": "docs/guide/pages.md", "guide to retries": "docs/guide/retries.md",
		"guide to hybrid search": "docs/guide/hybrid-search.md",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			example, want := documented(t, document, "python", `(?m)^print\(.*# (.*\n)`)
			if got := run(t, gateways, python, "-c", strings.ReplaceAll(example, "127.0.0.1:19530", gateways[0])); got != want {
				t.Errorf("the example prints\n%s\nbut its comments say\n%s", got, want)
			}
		})
	}
}

func TestStockClientsWithTLSAndTokens(t *testing.T) {
	require(t, python)
	dir := t.TempDir()
	created := auth.Create(dir, nil)
	admin, err := auth.CallerIn(dir, auth.Admin)
	if err := errors.Join(created, err); err != nil {
		t.Fatal(err)
	}
	gateways := localtest.Start(t, local.Options{Security: dir, Meta: 1, Query: 2, Index: 1}).Gateways

	t.Setenv("TIDEWATER_SECURITY", dir)
	run(t, gateways, python, "-m", "unittest", "-v", "secured_test")
	testREST(t, gateways, "https", "--cacert", filepath.Join(dir, auth.CAFile), "-H", "Authorization: Bearer "+admin.Token)
}

func TestVectorDBBench(t *testing.T) {
	if *vectorDBBench == "" {
		t.Skip(`"make vectordbbench" installs it and runs this`)
	}
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways
	for _, name := range []string{"search", "label_filter", "streaming"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("TIDEWATER_SCRATCH", t.TempDir())
			t.Log(run(t, gateways, *vectorDBBench, "-m", "unittest", "vectordbbench_test.VectorDBBench.test_"+name))
		})
	}
}

// require skips the test if an SDK is not installed, or fails it in CI.
func require(t *testing.T, paths ...string) {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil && os.Getenv("CI") == "" {
			t.Skipf(`%s is missing; "make test" installs the SDKs, and needs a JDK and Maven for the Java one`, path)
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

// run runs a program against the cluster, and returns what it prints.
func run(t *testing.T, gateways []string, program string, args ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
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

// documented returns a document's first example in a language, and what the
// comments that match a pattern say it prints.
func documented(t *testing.T, document, language, comment string) (example, output string) {
	text, err := os.ReadFile(filepath.Join("../..", document))
	if err != nil {
		t.Fatal(err)
	}
	block := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(text)
	if block == nil {
		t.Fatalf("%s has no example in %s", document, language)
	}
	for _, line := range regexp.MustCompile(comment).FindAllSubmatch(block[1], -1) {
		output += string(line[1])
	}
	return string(block[1]), output
}
