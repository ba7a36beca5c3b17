package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// hostName matches a DNS name, which may begin with a wildcard.
var hostName = regexp.MustCompile(`^(\*\.)?[\w.-]+$`)

// Create fills a security folder with an authority, a certificate for the nodes
// and a token of each level. Clients can reach the nodes by the names in hosts,
// and on loopback. Run again, it renews the certificate and keeps the rest,
// including the certificate's hosts if none are given.
func Create(dir string, hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return fmt.Errorf("--hosts: %q is not a name or an address; give it with no scheme, port or spaces", host)
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if missing(dir, CAFile) {
		if !missing(dir, caKeyFile) || !missing(dir, NodeFile) {
			return fmt.Errorf("%s has no %s, and no node or client would trust a new authority: copy the file back from any node, or use an empty folder for a new cluster", dir, CAFile)
		}
		authority := &x509.Certificate{
			Subject: pkix.Name{CommonName: "Tidewater cluster authority"}, NotAfter: time.Now().AddDate(10, 0, 0),
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if err := issue(authority, nil, dir, CAFile, caKeyFile); err != nil {
			return err
		}
	}
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return fmt.Errorf("a renewal needs %s, and its certificate at the start of %s: %w", caKeyFile, CAFile, err)
	}
	if len(hosts) == 0 && !missing(dir, NodeFile) {
		hosts, err = hostsOf(filepath.Join(dir, NodeFile))
		if err != nil {
			return fmt.Errorf("reading the hosts of the certificate that is being renewed: %w; name them again with --hosts", err)
		}
	}
	hosts = slices.Compact(slices.Sorted(slices.Values(append([]string{PeerName, "localhost", "127.0.0.1", "::1"}, hosts...))))
	node := &x509.Certificate{
		Subject: pkix.Name{CommonName: PeerName}, NotAfter: time.Now().AddDate(2, 0, 0), KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			node.IPAddresses = append(node.IPAddresses, ip)
		} else {
			node.DNSNames = append(node.DNSNames, host)
		}
	}
	if err := issue(node, &authority, dir, NodeFile, NodeKeyFile); err != nil || !missing(dir, tokensFile) {
		return err
	}
	var tokens []byte
	for level := Read; level <= Admin; level++ {
		tokens = fmt.Appendf(tokens, "%v %s\n", level, rand.Text())
	}
	return os.WriteFile(filepath.Join(dir, tokensFile), tokens, 0o600)
}

// hostsOf returns the names and addresses in a certificate's file.
func hostsOf(path string) ([]string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	hosts := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts, nil
}

func missing(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return errors.Is(err, fs.ErrNotExist)
}

// issue writes a certificate with a new key. Without a signer it signs itself.
func issue(template *x509.Certificate, signer *tls.Certificate, dir, certFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().AddDate(0, 0, -1) // for machines whose clocks are behind
	cert, certErr := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	secret, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, keyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600),
		os.WriteFile(filepath.Join(dir, certFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o644))
}
