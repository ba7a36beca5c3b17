// Package auth decides who may connect and what they may do. Nodes prove
// themselves to each other with certificates, and people with tokens.
//
// Invariant: a token is kept only as its hash, and appears in no error or log.
package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
	// The optional public certificate spares clients a copy of ca.pem; no gain was measured. It is absent by default
	// because a public authority must issue it. Add it when clients connect by a public name. See
	// journal/bugs/bug-084-public-certificate.md.
	apiFile    = "api.pem" // if present, what clients are shown if they ask for one of its names
	apiKeyFile = "api-key.pem"
	tokensFile = "tokens"
)

// PeerName is the name that nodes expect in each other's certificates. Any holder
// of one is a member, wherever it runs, so adding a machine needs no new certificate.
const PeerName = "node.tidewater.internal"

// Guard is a node's side of security. A nil *Guard lets everybody do anything.
type Guard struct {
	Dir          string
	peer, public *tls.Config
	tokens       map[[sha256.Size]byte]holder
}

// holder is what is known of whoever shows a token. The zero value is a stranger.
type holder struct {
	level  Level
	number int // see Identify
}

// Open reads a security folder. For an empty name it returns nil.
func Open(dir string) (*Guard, error) {
	if dir == "" {
		return nil, nil
	}
	roots, err := readRoots(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	node, err := tls.LoadX509KeyPair(filepath.Join(dir, NodeFile), filepath.Join(dir, NodeKeyFile))
	if err != nil {
		return nil, err
	}
	public := &tls.Config{Certificates: []tls.Certificate{node}, MinVersion: tls.VersionTLS12}
	if _, err := os.Stat(filepath.Join(dir, apiFile)); !errors.Is(err, fs.ErrNotExist) {
		api, err := tls.LoadX509KeyPair(filepath.Join(dir, apiFile), filepath.Join(dir, apiKeyFile))
		if err != nil {
			return nil, err
		}
		public.Certificates = nil
		public.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return certificateFor(hello, &api, &node), nil
		}
	}
	g := &Guard{
		Dir: dir, tokens: map[[sha256.Size]byte]holder{},
		public: public,
		peer: &tls.Config{
			Certificates: []tls.Certificate{node}, MinVersion: tls.VersionTLS13, ServerName: PeerName,
			RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert, VerifyConnection: requireMember,
		},
	}
	return g, readTokens(dir, func(level Level, token string) {
		g.tokens[sha256.Sum256([]byte(token))] = holder{level, len(g.tokens) + 1}
	})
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
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(data) {
		err = fmt.Errorf("%s holds no certificate", path)
	}
	return roots, err
}

// minToken keeps a hand-written token from being guessable.
const minToken = 16

// readTokens reads lines of the form "level token". A # begins a comment.
func readTokens(dir string, found func(Level, string)) error {
	path := filepath.Join(dir, tokensFile)
	data, err := os.ReadFile(path)
	for i, line := range strings.Split(string(data), "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		level := slices.Index(levelNames, words[0])
		if level < 1 || len(words) != 2 || len(words[1]) < minToken {
			return fmt.Errorf("%s, line %d: want read, write or admin, and a token of %d characters or more", path, i+1, minToken)
		}
		found(Level(level), words[1])
	}
	return err
}

// Peer returns the mutual TLS that nodes use, for either end, or nil.
func (g *Guard) Peer() *tls.Config {
	if g == nil {
		return nil
	}
	return g.peer.Clone()
}

// Public returns the TLS with which people are served, or nil.
func (g *Guard) Public() *tls.Config {
	if g == nil {
		return nil
	}
	return g.public.Clone()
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

// holderOf looks up a token. It may also come as the password of "user:password", whoever the user is.
func (g *Guard) holderOf(token string) holder {
	if g == nil {
		return holder{level: Admin}
	}
	h := g.tokens[sha256.Sum256([]byte(token))]
	if _, password, ok := strings.Cut(token, ":"); ok && h.level == 0 {
		h = g.tokens[sha256.Sum256([]byte(password))]
	}
	return h
}

// Identify returns a number that tells a token from the others, and whether it is valid.
func (g *Guard) Identify(token string) (number int, valid bool) {
	h := g.holderOf(token)
	return h.number, h.level > 0
}

// Check returns an error unless token allows need.
func (g *Guard) Check(token string, need Level) error {
	switch level := g.holderOf(token).level; {
	case level == 0:
		return ErrStranger
	case level < need:
		return failure.Denied.Errorf("this call needs a token of level %v, not %v", need, level)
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

// Require serves next to callers whose token allows need.
func (g *Guard) Require(need Level, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch err := g.Check(TokenOf(r), need); {
		case err == nil:
			next.ServeHTTP(w, r)
		case errors.Is(err, ErrStranger):
			w.Header().Set("WWW-Authenticate", `Basic realm="Tidewater: any name, and a token as the password"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		default:
			http.Error(w, err.Error(), http.StatusForbidden)
		}
	})
}
