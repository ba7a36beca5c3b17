package auth

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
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

// Bug 159: a folder that had lost ca.pem got a new authority, whose key replaced the only copy of the old one.
func TestARenewalNeverReplacesTheAuthority(t *testing.T) {
	dir := t.TempDir()
	must(t, Create(dir, nil))
	key, err := os.ReadFile(filepath.Join(dir, caKeyFile))
	must(t, err)
	must(t, os.Remove(filepath.Join(dir, CAFile)))
	if Create(dir, nil) == nil {
		t.Error("the renewal was not refused")
	}
	if after, _ := os.ReadFile(filepath.Join(dir, caKeyFile)); !slices.Equal(after, key) {
		t.Error("the authority's key was replaced")
	}
}

// Bug 159: such hosts were put in the certificate as they were, and no client could connect by them.
func TestAHostThatNoClientCouldMatchIsRefused(t *testing.T) {
	for _, host := range []string{"search.example.com:19530", "https://search.example.com", " search.example.com", "10.0.0.5:19530"} {
		if Create(t.TempDir(), []string{host}) == nil {
			t.Errorf("%q was accepted", host)
		}
	}
	must(t, Create(t.TempDir(), []string{"*.example.com", "node_1", "node-2.example.com", "10.0.0.5", "fd00::5"}))
}

// Bug 160: with an external etcd's authority in ca.pem, any client certificate from it made a member of the cluster.
func TestOnlyANodesCertificateMakesAMember(t *testing.T) {
	dir := t.TempDir()
	must(t, Create(dir, nil))
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile))
	must(t, err)
	must(t, issue(&x509.Certificate{DNSNames: []string{"etcd.example.com"}, NotAfter: time.Now().Add(time.Hour)}, &authority, dir, "other.pem", "other-key.pem"))
	other, err := tls.LoadX509KeyPair(filepath.Join(dir, "other.pem"), filepath.Join(dir, "other-key.pem"))
	must(t, err)
	guard, err := Open(dir)
	must(t, err)
	admits := func(certificate tls.Certificate) bool {
		near, far := net.Pipe()
		defer near.Close()
		config := guard.Peer()
		config.Certificates, config.GetClientCertificate = []tls.Certificate{certificate}, nil
		go func() { _, _ = io.Copy(io.Discard, tls.Client(far, config)) }()
		return tls.Server(near, guard.Peer()).Handshake() == nil
	}
	if node, stranger := admits(*guard.NodeCertificate()), admits(other); !node || stranger {
		t.Errorf("a node is admitted: %v; the holder of another certificate: %v", node, stranger)
	}
}
