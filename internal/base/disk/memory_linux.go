package disk

import (
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// MoveToMemory deletes an open file from its disk, and has f go on with a copy in memory.
// Others may call f.ReadAt meanwhile, but nobody may write.
func MoveToMemory(f *os.File) error {
	fd, err := unix.MemfdCreate("tidewater", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	memory := os.NewFile(uintptr(fd), f.Name())
	defer memory.Close()
	if _, err := io.Copy(memory, io.NewSectionReader(f, 0, math.MaxInt64)); err != nil {
		return err
	}
	if err := unix.Dup3(fd, int(f.Fd()), unix.O_CLOEXEC); err != nil {
		return err
	}
	return os.Remove(f.Name())
}
