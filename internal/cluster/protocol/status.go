package protocol

// Status is what a node serves, as JSON, at /status.
type Status struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	Addr  string   `json:"addr"`
	Dir   string   `json:"dir"`
	PID   int      `json:"pid"`
	// Zone is the node's failure domain, if it has one.
	Zone string `json:"zone,omitempty"`
	// Cores is how many the node may keep busy.
	Cores int `json:"cores"`
	// API is where a gateway serves clients.
	API string `json:"api,omitempty"`
	// Ready says that every role has caught up and is serving.
	Ready bool `json:"ready"`
	// LeaderOf names the shards that this node leads.
	LeaderOf []string `json:"leader_of"`
	// ReadReplica says that this node follows the logs, to serve their growing rows.
	ReadReplica bool `json:"read_replica"`
	// Coordinator says that this node is the elected coordinator.
	Coordinator bool `json:"coordinator"`
	// Problems lists what is wrong on this node now. A node can have problems and still be Ready.
	Problems []Problem `json:"problems"`
}

// Problem is a current condition that an operator should know about. A role reports it for as long as it lasts.
type Problem struct {
	// Kind is a fixed name in snake case for scripts to match, such as "log_disk_failed".
	Kind string `json:"kind"`
	// Detail is a sentence for people. It names the shard or collection, and says what is affected.
	Detail string `json:"detail"`
}
