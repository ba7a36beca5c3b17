//go:build !linux

package disk

import (
	"errors"
	"os"
)

// MoveToMemory needs Linux.
func MoveToMemory(*os.File) error { return errors.ErrUnsupported }
