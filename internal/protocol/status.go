package protocol

// Status is what a node serves, as JSON, at /status.
type Status struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	Addr  string   `json:"addr"`
	Dir   string   `json:"dir"`
	PID   int      `json:"pid"`
	// Cores is how many the node may keep busy.
	Cores int `json:"cores"`
	// API is where a gateway serves clients.
	API string `json:"api,omitempty"`
	// Ready says that every role has caught up and is serving.
	Ready bool `json:"ready"`
	// LeaderOf names the shards that this node leads.
	LeaderOf []string `json:"leader_of"`
	// Coordinator says that this node is the elected coordinator.
	Coordinator bool `json:"coordinator"`
}
