package node

import (
	"slices"
	"strings"
	"testing"
)

func TestOneCommandLineSuitsEveryMachine(t *testing.T) {
	metas := []string{"node-1:7530", "node-2:7530", "node-3:7530"}
	for addr, want := range map[string][]string{"node-2:7530": AllRoles, "node-4:7530": {"stream", "query", "index", "gateway"}} {
		c := Config{Addr: addr, Meta: metas, Insecure: true}
		if err := c.complete(); err != nil || !slices.Equal(c.Roles, want) {
			t.Errorf("%s has the roles %v, and error %v", addr, c.Roles, err)
		}
	}
	explicit := Config{Addr: "node-4:7530", Meta: metas, Roles: AllRoles, Insecure: true}
	if explicit.complete() == nil {
		t.Error("a node that --meta does not list was given the meta role")
	}
}

func TestBadTextNodesAreRefused(t *testing.T) {
	for _, c := range []Config{
		{Roles: []string{"text", "query"}}, {Roles: []string{"query"}, TextPartition: "1/2"},
		{Roles: []string{"text"}, TextPartition: "0/2"}, {Roles: []string{"text"}, TextPartition: "3/2"}, {Roles: []string{"text"}, TextPartition: "2"},
	} {
		c.Addr, c.Meta = "127.0.0.1:7540", []string{"127.0.0.1:7530"}
		if err := c.complete(); err == nil || !strings.Contains(err.Error(), "text") {
			t.Errorf("the roles %v and the partition %q gave the error %v", c.Roles, c.TextPartition, err)
		}
	}
}
