package auth

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// reloadInterval separates two reads of the security folder. Polling also sees a Kubernetes secret's swap of links.
const reloadInterval = time.Second

// contents has some files' bytes by their names. It lacks an optional file that is absent.
type contents map[string][]byte

// fileGroup is some files that change together. Each group loads by itself, so a bad certificate cannot delay a revocation.
type fileGroup struct {
	names        []string
	load         func(contents) error
	seen, loaded contents
	problem      atomic.Pointer[error] // why the files as they are now are not in force, or nil
}

func (g *Guard) path(name string) string { return filepath.Join(g.Dir, name) }

func (g *Guard) read(names []string) (contents, error) {
	files := contents{}
	for _, name := range names {
		data, err := os.ReadFile(g.path(name))
		if err == nil {
			files[name] = data
		} else if optional := name == apiFile || name == apiKeyFile; !optional || !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// Watch puts changes to the tokens and certificates in force until ctx ends. After a bad change, the last good files stay in force.
func (g *Guard) Watch(ctx context.Context, log *slog.Logger) {
	for g != nil && wait.Sleep(ctx, reloadInterval) == nil {
		g.reload(log)
	}
}

func (g *Guard) reload(log *slog.Logger) {
	for _, group := range g.groups {
		files, err := g.read(group.names)
		settled := maps.EqualFunc(files, group.seen, bytes.Equal) // Otherwise a file may be half written.
		group.seen = files
		if !settled {
			continue
		}
		if err == nil && !maps.EqualFunc(files, group.loaded, bytes.Equal) {
			err = group.load(files)
			if err == nil {
				group.loaded = files
				log.Info("reloaded", "file", g.path(group.names[0]))
			}
		}
		if err == nil {
			group.problem.Store(nil)
		} else if group.problem.Swap(&err) == nil {
			log.Warn("a change to the security folder is not in force", "error", err)
		}
	}
}

// ReloadErrors says why some changes to the security folder are not in force.
func (g *Guard) ReloadErrors() (errs []error) {
	if g == nil {
		return nil
	}
	for _, group := range g.groups {
		if err := group.problem.Load(); err != nil {
			errs = append(errs, *err)
		}
	}
	return errs
}

// loadRoots takes the authorities once. The embedded etcd cannot be given others while it runs.
func (g *Guard) loadRoots(files contents) error {
	if g.roots != nil {
		return fmt.Errorf("%s has changed, which takes a restart", g.path(CAFile))
	}
	var err error
	g.roots, err = parseRoots(g.path(CAFile), files[CAFile])
	return err
}

// certificates are those that a node shows.
type certificates struct {
	node *tls.Certificate
	api  *tls.Certificate // or nil
}

func (g *Guard) loadCertificates(files contents) error {
	node, err := tls.X509KeyPair(files[NodeFile], files[NodeKeyFile])
	if err == nil && g.certificates.Load() != nil {
		err = g.verifyOwn(&node)
	}
	if err != nil {
		return fmt.Errorf("%s with %s: %w", g.path(NodeFile), NodeKeyFile, err)
	}
	loaded := &certificates{node: &node}
	if _, present := files[apiFile]; present {
		api, err := tls.X509KeyPair(files[apiFile], files[apiKeyFile])
		if err != nil {
			return fmt.Errorf("%s with %s: %w", g.path(apiFile), apiKeyFile, err)
		}
		loaded.api = &api
	}
	g.certificates.Store(loaded)
	return nil
}

// verifyOwn refuses a new certificate that would cut a running node off from the others.
func (g *Guard) verifyOwn(node *tls.Certificate) error {
	options := x509.VerifyOptions{DNSName: PeerName, Roots: g.roots, Intermediates: x509.NewCertPool()}
	for _, der := range node.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := node.Leaf.Verify(options); err != nil {
			return err
		}
	}
	return nil
}

// Expiry returns when the first of the certificates in force ends.
func (g *Guard) Expiry() time.Time {
	c := g.certificates.Load()
	if c.api != nil && c.api.Leaf.NotAfter.Before(c.node.Leaf.NotAfter) {
		return c.api.Leaf.NotAfter
	}
	return c.node.Leaf.NotAfter
}
