package node

import (
	"os"
	"strconv"
	"syscall"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// indexNiceness gives an index node a third of a busy core's attention: enough
// to keep sealing, and too little to delay the queries that share its machine.
const indexNiceness = 5

// tuneProcess makes the settings that belong to the whole process.
func (c *Config) tuneProcess() {
	cpu.SetCores(c.Cores)
	if c.only(meta.IndexRole) {
		lowerPriority()
	}
}

// lowerPriority does what it can. On Linux each thread has its own priority, and
// passes it on to the threads that it starts.
func lowerPriority() {
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, indexNiceness)
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, indexNiceness)
		}
	}
}
