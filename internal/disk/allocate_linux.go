package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allocate returns a file with no name that holds size bytes of dir's file system.
func allocate(dir string, size int64) (*os.File, error) {
	file, err := os.OpenFile(dir, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
