package stream

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// retiringProblems lists the logs that a node still runs although it was started without the stream role.
// See meta.Member.Retiring.
func (s *Server) retiringProblems() (problems []protocol.Problem) {
	if !s.Retiring {
		return nil
	}
	for _, r := range s.all() {
		problems = append(problems, protocol.Problem{Kind: "logs_left_behind", Detail: fmt.Sprintf(
			"this node was started without the stream role, but runs its replica of shard %s until another node has taken it over; "+
				"if this lasts, add a stream node or give this one the role again", r.name)})
	}
	return problems
}
