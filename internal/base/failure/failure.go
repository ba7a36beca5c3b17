// Package failure names the ways a request can fail, so that a caller on any
// node, and in the end the client, knows what is safe to do next.
package failure

import (
	"errors"
	"fmt"
)

// Code is a kind of failure. It is an error, for use with errors.Is.
type Code uint8

// The codes. A write that fails with any but Unknown or Internal was refused,
// and will never be applied.
const (
	Internal    Code = iota // none of the others
	Invalid                 // the request is wrong, and always will be
	Unsupported             // Tidewater does not do that
	NotFound                // no such collection or shard
	Exists                  // the name is taken
	Overloaded              // a queue is full; retry later
	Unavailable             // a node or a majority cannot be reached; retry
	NotServed               // this node lacks that view or interval; ask another
	Denied                  // the caller's token does not allow it
	TooLarge                // the answer is more than the asker has room for
	Unknown                 // a write may or may not be applied
)

var names = [...]string{
	"internal error", "invalid request", "unsupported", "not found", "already exists",
	"overloaded", "unavailable", "not served here", "permission denied", "too large", "outcome unknown",
}

func (c Code) Error() string {
	if int(c) >= len(names) {
		return names[Internal]
	}
	return names[c]
}

// Errorf returns an error that matches c, and reads "code: message".
func (c Code) Errorf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", c, fmt.Errorf(format, args...))
}

// With returns an error that matches c and reads exactly text. It rebuilds an
// error that crossed the network.
func (c Code) With(text string) error { return c.WithReason(0, text) }

// WithReason is With for an error that also matches a reason, unless that is zero.
func (c Code) WithReason(reason Reason, text string) error { return &remote{c, reason, text} }

// CodeOf returns the outermost code in err, or Internal if there is none.
func CodeOf(err error) Code {
	code, _ := errors.AsType[Code](err)
	return code
}

type remote struct {
	code   Code
	reason Reason
	text   string
}

func (e *remote) Error() string        { return e.text }
func (e *remote) Unwrap() error        { return e.code }
func (e *remote) Is(target error) bool { return e.reason != 0 && target == e.reason }
