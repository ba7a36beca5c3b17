package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/role/query"
)

// Config is everything that an operator tells a node.
type Config struct {
	Name string
	// Zone names the node's failure domain, or is empty.
	Zone string
	// Roles is nil for the default: see defaultRoles.
	Roles []string
	// Addr is the host and port at which other nodes reach this one, and its
	// identity. The node also uses the next three ports.
	Addr string
	// Bind is the host to listen on, if not Addr's.
	Bind  string
	Dir   string
	Store string   // a directory or an s3:// URL
	Meta  []string // the Addr of every meta node; empty for a cluster of one
	Etcd  []string // an external etcd, to use instead of the embedded one
	API   string   // where a gateway serves clients
	// LogReplicas is how many copies each log of a new collection gets. Zero
	// means three, or one in a cluster of one.
	LogReplicas int
	// ReadReplica is as in meta.Member.
	ReadReplica string
	// TextPartition is a text node's share of the regions, such as "2/8". Empty means all of them.
	TextPartition string
	textPartition query.Partition // set by complete
	// Cores is how many cores the node may keep busy. Zero means all.
	Cores int
	// Security is the folder of certificates and tokens. Without it, the node
	// listens only on loopback unless Insecure is set.
	Security string
	Insecure bool
	// SlowQuery is the time from which a read or a write is logged as slow. Zero means never.
	SlowQuery time.Duration
}

// AllRoles lists the roles that every cluster needs.
var AllRoles = []string{meta.MetaRole, meta.StreamRole, meta.QueryRole, meta.IndexRole, meta.GatewayRole}

// knownRoles adds the optional ones.
var knownRoles = append(slices.Clip(AllRoles), meta.TextRole)

// The ports of a node, counted from that of its Addr.
const (
	peerPort = iota
	statusPort
	etcdClientPort
	etcdPeerPort
)

func (c *Config) has(role string) bool { return slices.Contains(c.Roles, role) }

func (c *Config) only(role string) bool { return slices.Equal(c.Roles, []string{role}) }

// complete checks c and fills in its defaults.
func (c *Config) complete() error {
	for _, role := range c.Roles {
		if !slices.Contains(knownRoles, role) {
			return fmt.Errorf("--roles: %q is not one of %v", role, knownRoles)
		}
	}
	for _, addr := range append([]string{c.Addr}, c.Meta...) {
		if host, port := split(addr); host == "" || port == 0 {
			return fmt.Errorf("--addr and --meta take host:port, not %q", addr)
		}
	}
	alone := len(c.Meta) == 0 && len(c.Etcd) == 0
	if alone {
		c.Meta, c.LogReplicas = []string{c.Addr}, cmp.Or(c.LogReplicas, 1)
	}
	if c.Roles == nil {
		c.Roles = c.defaultRoles()
	}
	host, _ := split(c.Addr)
	c.Name, c.Bind, c.LogReplicas = cmp.Or(c.Name, c.Addr), cmp.Or(c.Bind, host), cmp.Or(c.LogReplicas, 3)
	switch {
	case len(c.Roles) == 0:
		return errors.New("--roles is empty")
	case strings.ContainsFunc(c.Zone, func(r rune) bool { return !unicode.IsGraphic(r) || unicode.IsSpace(r) || r == unicode.ReplacementChar }):
		return fmt.Errorf("--zone: %q has spaces or unprintable characters", c.Zone)
	case !slices.Contains([]string{"", meta.AutoReplica, meta.LocalReplica, meta.RemoteReplica}, c.ReadReplica):
		return fmt.Errorf("--read-replica takes auto, local or remote, not %q", c.ReadReplica)
	case c.SlowQuery < 0:
		return errors.New("--slow-query must not be negative")
	case c.LogReplicas < 1:
		return errors.New("--log-replicas must be positive")
	case alone && !c.has(meta.MetaRole):
		return errors.New("a node without the meta role needs --meta or --etcd")
	case c.Security == "" && !c.Insecure && c.exposed():
		return errors.New("this node would listen beyond loopback for anybody: " +
			"give it --security with a folder made by 'tidewater certs', or say --insecure")
	case c.embedsEtcd() && !slices.Contains(c.Meta, c.Addr):
		return fmt.Errorf("--meta must list this node's own --addr, %s", c.Addr)
	}
	return c.completeText()
}

func (c *Config) completeText() (err error) {
	switch {
	case c.has(meta.TextRole) && c.has(meta.QueryRole):
		return errors.New("--roles: one process cannot have both query and text; start two")
	case c.TextPartition != "" && !c.has(meta.TextRole):
		return errors.New("--text-partition needs the text role")
	}
	c.textPartition, err = query.ParsePartition(cmp.Or(c.TextPartition, "1/1"))
	if err != nil {
		return fmt.Errorf("--text-partition: %w", err)
	}
	return nil
}

// defaultRoles returns every role that the node can take, so that all the machines of a
// cluster can have one command line. Only those that Meta lists can run etcd.
func (c *Config) defaultRoles() []string {
	if len(c.Etcd) > 0 || slices.Contains(c.Meta, c.Addr) {
		return AllRoles
	}
	return slices.DeleteFunc(slices.Clone(AllRoles), func(role string) bool { return role == meta.MetaRole })
}

// exposed reports whether another machine could reach any of the node's ports.
func (c *Config) exposed() bool {
	own, _ := split(c.Addr)
	api, _ := split(c.API)
	return !auth.Loopback(own) || !auth.Loopback(c.Bind) || c.has(meta.GatewayRole) && !auth.Loopback(api)
}

// dedicatedToLogs reports whether this is a stream node with no other role, except perhaps meta.
func (c *Config) dedicatedToLogs() bool {
	return c.has(meta.StreamRole) && !c.has(meta.GatewayRole) && !c.has(meta.QueryRole) && !c.has(meta.TextRole) && !c.has(meta.IndexRole)
}

// loopbackOnly reports whether the node trusts its callers because they are on this machine.
func (c *Config) loopbackOnly() bool { return c.Security == "" && !c.exposed() }

func (c *Config) embedsEtcd() bool { return c.has(meta.MetaRole) && len(c.Etcd) == 0 }

func (c *Config) etcdEndpoints() []string {
	if len(c.Etcd) > 0 {
		return c.Etcd
	}
	var endpoints []string
	for _, addr := range c.Meta {
		endpoints = append(endpoints, offset(addr, etcdClientPort))
	}
	return endpoints
}

// publicAPI returns the address at which clients on other machines reach API.
func (c *Config) publicAPI() string {
	host, port := split(c.API)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _ = split(c.Addr)
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func (c *Config) port(which int) int {
	_, port := split(c.Addr)
	return port + which
}

func (c *Config) listen(which int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(c.Bind, strconv.Itoa(c.port(which))))
}

// split returns addr's host and port, or zeros for what is malformed.
func split(addr string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(digits)
	return host, port
}

func offset(addr string, which int) string {
	host, port := split(addr)
	return net.JoinHostPort(host, strconv.Itoa(port+which))
}
