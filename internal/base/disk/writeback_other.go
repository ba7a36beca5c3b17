//go:build !linux

package disk

import "os"

// WriteBack does nothing, because only Linux can write part of a file back.
func WriteBack(*os.File, int64, int64) error { return nil }
