package auth

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"os"
	"path/filepath"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// Caller is a person's or a tool's side of security. The zero value suits a
// cluster that has none.
type Caller struct {
	TLS   *tls.Config
	Token string
}

// CallerFromEnv reads TIDEWATER_TOKEN, and the file that TIDEWATER_CA names. They
// are not flags, because a command line is there for every user to see.
//
// Either one turns on TLS, so that the commands can reach a secured cluster. They are unset by default because a cluster
// without --security has no TLS. Set both when the nodes run with it. See journal/reviews/review-of-security.md.
func CallerFromEnv() (c Caller, err error) {
	if c.Token = os.Getenv("TIDEWATER_TOKEN"); c.Token != "" {
		c.TLS = &tls.Config{}
	}
	if path := os.Getenv("TIDEWATER_CA"); path != "" {
		c.TLS = &tls.Config{}
		c.TLS.RootCAs, err = readRoots(path)
	}
	return c, err
}

// CallerIn returns a caller with a security folder's token of that level. For an
// empty name it returns the zero Caller.
func CallerIn(dir string, level Level) (c Caller, err error) {
	if dir == "" {
		return c, nil
	}
	c.TLS = &tls.Config{}
	if c.TLS.RootCAs, err = readRoots(filepath.Join(dir, CAFile)); err != nil {
		return c, err
	}
	path := filepath.Join(dir, tokensFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return c, err
	}
	err = parseTokens(path, data, func(token string, h Holder) {
		if h.Level == level {
			c.Token = token
		}
	})
	return c, err
}

// DialOptions returns what a gRPC connection to a gateway needs.
func (c Caller) DialOptions() []grpc.DialOption {
	if c.TLS == nil {
		return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	}
	token := milvusToken{"authorization": base64.StdEncoding.EncodeToString([]byte(c.Token))}
	return []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(c.TLS)), grpc.WithPerRPCCredentials(token)}
}

type milvusToken map[string]string

func (t milvusToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return t, nil
}

func (milvusToken) RequireTransportSecurity() bool { return true }

// HTTP returns a client for nodes' status ports. It keeps no connection open,
// since it is used seldom and on nodes that come and go.
func (c Caller) HTTP() *http.Client {
	return &http.Client{Transport: bearer{c.Token, &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}}}
}

type bearer struct {
	token string
	next  http.RoundTripper
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	if b.token != "" && r.URL.Scheme == "https" {
		r = r.Clone(r.Context())
		r.Header.Set("Authorization", "Bearer "+b.token)
	}
	return b.next.RoundTrip(r)
}
