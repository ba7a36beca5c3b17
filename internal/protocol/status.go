package protocol

// Status is what a node serves, as JSON, at /status.
type Status struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	Addr  string   `json:"addr"`
	PID   int      `json:"pid"`
	// Ready says that every role has caught up and is serving.
	Ready bool `json:"ready"`
	// LeaderOf names the shards that this node leads.
	LeaderOf []string `json:"leader_of"`
	// Coordinator says that this node is the elected coordinator.
	Coordinator bool `json:"coordinator"`
}
