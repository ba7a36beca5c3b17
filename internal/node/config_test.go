package node

import (
	"slices"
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
