package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// KindClock is the kind of ClockMethod.
const KindClock transport.Kind = 151

// ClockMethod is from a gateway to a stream node, from compat.Fenced on, and to any node from compat.Attributed on.
// It takes the Fast lane, since a delay blurs its answer.
var ClockMethod = Method[struct{}, ClockReading]{KindClock, transport.Fast, asJSON[struct{}](), asJSON[ClockReading]()}

// ClockReading is what a node's two clocks showed at one moment.
type ClockReading struct {
	Wall   time.Duration `json:"wall"`   // since 1970
	Uptime time.Duration `json:"uptime"` // by the monotonic clock
}
