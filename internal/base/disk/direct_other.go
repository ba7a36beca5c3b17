//go:build !linux

package disk

import "os"

// On macOS only Sync flushes the drive's cache.
const durableFlags = 0

// BypassCache asks for direct I/O only on Linux.
func BypassCache(*os.File) {}

func useCache(*os.File) {}

// Extend sets space aside only on Linux.
func (DurableFile) Extend(_, _ int64) {}

// WriteAt writes and syncs.
func (f DurableFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	if err != nil {
		return n, err
	}
	return n, f.Sync()
}
