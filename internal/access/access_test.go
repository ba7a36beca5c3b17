package access

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Bug 83.
func TestARenewalKeepsTheHostsUnlessNewOnesAreGiven(t *testing.T) {
	dir := t.TempDir()
	names := func(hosts ...string) []string {
		must(t, Create(dir, hosts))
		names, err := hostsOf(filepath.Join(dir, NodeFile))
		must(t, err)
		return names
	}
	first := names("search.example.com", "10.0.0.5")
	if renewed := names(); !slices.Equal(renewed, first) || !slices.Contains(renewed, "10.0.0.5") {
		t.Errorf("the hosts %v became %v", first, renewed)
	}
	if changed := names("new.example.com"); slices.Contains(changed, "search.example.com") || !slices.Contains(changed, "new.example.com") {
		t.Errorf("with a new list, the hosts are %v", changed)
	}
}

// Bug 84.
func TestThePublicCertificateIsShownOnlyForItsNames(t *testing.T) {
	cluster, public := t.TempDir(), t.TempDir()
	must(t, Create(cluster, []string{"node-1.internal"}))
	must(t, Create(public, []string{"search.example.com"}))
	must(t, os.Rename(filepath.Join(public, NodeFile), filepath.Join(cluster, apiFile)))
	must(t, os.Rename(filepath.Join(public, NodeKeyFile), filepath.Join(cluster, apiKeyFile)))
	guard, err := Open(cluster)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	for name, authority := range map[string]string{"search.example.com": public, "node-1.internal": cluster, "127.0.0.1": cluster} {
		go func() {
			if conn, err := listener.Accept(); err == nil {
				tls.Server(conn, guard.Public()).Handshake()
				conn.Close()
			}
		}()
		roots, err := readRoots(filepath.Join(authority, CAFile))
		must(t, err)
		conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{ServerName: name, RootCAs: roots})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		conn.Close()
	}
}
