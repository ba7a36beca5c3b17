package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A kernel may start writes and yet refuse to wait for them. That must not fail the file, whereas a failed write must.
func TestWriteBackTellsARefusalFromAFailure(t *testing.T) {
	for answer, want := range map[error]error{unix.ENOSYS: nil, unix.EPERM: nil, unix.EINVAL: nil, unix.EIO: unix.EIO, unix.ENOSPC: unix.ENOSPC} {
		for _, failing := range []int{unix.SYNC_FILE_RANGE_WRITE, unix.SYNC_FILE_RANGE_WAIT_BEFORE} {
			got := writeBack(0, 3*writeBackStep, func(_, _ int64, flags int) error {
				if flags == failing {
					return answer
				}
				return nil
			})
			if got != want {
				t.Errorf("when calls with flags %d give %q: got %v, want %v", failing, answer, got, want)
			}
		}
	}
}
