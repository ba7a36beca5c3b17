// Package auth decides who may connect and what they may do. Nodes prove
// themselves to each other with certificates, and people with tokens.
//
// Invariant: a token is kept only as its hash, and appears in no error or log.
package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Level is what a token allows. Each level includes those below it.
type Level uint8

// The levels.
const (
	Read  Level = iota + 1 // search, query, describe, status and metrics
	Write                  // insert, delete, load and flush
	Admin                  // create and drop; profiles, recovery and backups
)

var levelNames = []string{Read: "read", Write: "write", Admin: "admin"}

func (l Level) String() string { return levelNames[l] }

// The files in a security folder.
const (
	CAFile      = "ca.pem"
	caKeyFile   = "ca-key.pem" // needed only to make more certificates
	NodeFile    = "node.pem"
	NodeKeyFile = "node-key.pem"
	// The optional public certificate spares clients a copy of ca.pem. It is absent by default because a public authority
	// must issue it. Add it when clients connect by a public name. See journal/bugs/bug-084-public-certificate.md.
	apiFile    = "api.pem" // if present, what clients are shown if they ask for one of its names
	apiKeyFile = "api-key.pem"
	tokensFile = "tokens"
)

// PeerName is the name that nodes expect in each other's certificates. Any holder
// of one is a member, wherever it runs, so adding a machine needs no new certificate.
const PeerName = "node.tidewater.internal"

// Guard is a node's side of security. A nil *Guard lets everybody do anything.
type Guard struct {
	Dir string
	// Rejected, unless nil, is told of each call that is refused for its credentials. It must not block.
	Rejected func(caller, action string)

	roots        *x509.CertPool
	certificates atomic.Pointer[certificates]
	tokens       atomic.Pointer[tokenTable]
	groups       []*fileGroup
	numbered     int // tokens so far
}

// Open reads a security folder. For an empty name it returns nil.
func Open(dir string) (*Guard, error) {
	if dir == "" {
		return nil, nil
	}
	g := &Guard{Dir: dir}
	g.groups = []*fileGroup{
		{names: []string{CAFile}, load: g.loadRoots},
		{names: []string{NodeFile, NodeKeyFile, apiFile, apiKeyFile}, load: g.loadCertificates},
		{names: []string{tokensFile}, load: g.loadTokens},
	}
	for _, group := range g.groups {
		files, err := g.read(group.names)
		if err != nil {
			return nil, err
		}
		if err := group.load(files); err != nil {
			return nil, err
		}
		group.seen, group.loaded = files, files
	}
	return g, nil
}

// requireMember refuses a peer whose certificate is not a node's. TLS checks only a server's name, and
// ca.pem may hold an authority that issues other certificates too, such as that of an external etcd.
func requireMember(state tls.ConnectionState) error {
	return state.PeerCertificates[0].VerifyHostname(PeerName)
}

// certificateFor returns the public certificate for the names that it has, and otherwise the nodes' own,
// which operators' commands verify against the cluster's authority. A client that asks for no name
// has connected to an address, which behind a load balancer is not this node's.
func certificateFor(hello *tls.ClientHelloInfo, api, node *tls.Certificate) *tls.Certificate {
	if hello.ServerName != "" {
		if api.Leaf.VerifyHostname(hello.ServerName) == nil {
			return api
		}
		return node
	}
	local, _, _ := net.SplitHostPort(hello.Conn.LocalAddr().String())
	if len(api.Leaf.IPAddresses) > 0 && node.Leaf.VerifyHostname(local) != nil {
		return api
	}
	return node
}

func readRoots(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseRoots(path, data)
}

func parseRoots(path string, data []byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return roots, nil
}

// NodeCertificate returns the certificate that the node now shows to the others.
func (g *Guard) NodeCertificate() *tls.Certificate { return g.certificates.Load().node }

// Peer returns the mutual TLS that nodes use, for either end, or nil.
func (g *Guard) Peer() *tls.Config {
	if g == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.NodeCertificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return g.NodeCertificate(), nil },

		MinVersion: tls.VersionTLS13, ServerName: PeerName,
		RootCAs: g.roots, ClientCAs: g.roots, ClientAuth: tls.RequireAndVerifyClientCert, VerifyConnection: requireMember,
	}
}

// Public returns the TLS with which people are served, or nil.
func (g *Guard) Public() *tls.Config {
	if g == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		c := g.certificates.Load()
		if c.api == nil {
			return c.node, nil
		}
		return certificateFor(hello, c.api, c.node), nil
	}}
}

// Scheme returns the scheme of the node's URLs.
func (g *Guard) Scheme() string {
	if g == nil {
		return "http"
	}
	return "https"
}

// ErrStranger means that a call had no token, or an unknown one.
var ErrStranger = failure.Denied.Errorf("this cluster needs a valid token")

// Identify looks up a token. It may also come as the password of "user:password", whoever the user is.
func (g *Guard) Identify(token string) Holder {
	if g == nil {
		return Holder{Level: Admin}
	}
	if token == "" {
		return Holder{Name: "no token"}
	}
	tokens := *g.tokens.Load()
	h, known := tokens[sha256.Sum256([]byte(token))]
	if _, password, ok := strings.Cut(token, ":"); ok && !known {
		h, known = tokens[sha256.Sum256([]byte(password))]
	}
	if !known {
		return Holder{Name: "an unknown token"}
	}
	return h
}

// Check returns an error unless the holder's level allows need.
func (h Holder) Check(need Level) error {
	switch {
	case h.Level == 0:
		return ErrStranger
	case h.Level < need:
		return failure.Denied.Errorf("this call needs a token of level %v, not %v", need, h.Level)
	}
	return nil
}

// TokenOf returns a request's token, which comes as a bearer token or, from a browser, as a password.
func TokenOf(r *http.Request) string {
	token, bearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !bearer {
		_, token, _ = r.BasicAuth()
	}
	return token
}
