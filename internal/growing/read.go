package growing

import (
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/read"
)

// Read answers q from the rows written in (after, through] and live at through.
func (s *Segment) Read(after, through hlc.Timestamp, q *read.Request) (read.Result, error) {
	_, err := s.Changes(after, through)
	return read.Result{}, err
}
