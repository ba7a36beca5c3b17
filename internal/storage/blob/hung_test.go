package blob

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// slowReads takes one time over a file and another over the ID. Like S3's client, it gives up on a long silence.
type slowReads struct {
	Store
	file, id time.Duration
}

func answerAfter(ctx context.Context, delay time.Duration) error {
	if err := wait.Sleep(ctx, min(delay, 21*time.Second)); err != nil || delay <= 21*time.Second {
		return err
	}
	return errSilent
}

func (s slowReads) ReadAt(ctx context.Context, _ string, _ []byte, _ int64) error {
	return answerAfter(ctx, s.file)
}

func (s slowReads) Get(ctx context.Context, _ string) ([]byte, error) {
	return []byte("id"), answerAfter(ctx, s.id)
}

// Bug 546.
func TestAnObjectHangsOnlyWhileTheStoreAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		store    slowReads
		deadline time.Duration
		want     error
	}{
		"one object hangs":             {slowReads{file: time.Hour}, 10 * time.Second, ErrUnreadable},
		"its readers are in a hurry":   {slowReads{file: time.Hour}, 2 * time.Second, ErrUnreadable},
		"the store hangs":              {slowReads{file: time.Hour, id: time.Hour}, 10 * time.Second, context.DeadlineExceeded},
		"the store is slow":            {slowReads{file: 8 * time.Second, id: time.Second}, 10 * time.Second, nil},
		"one object is only very slow": {slowReads{file: 8 * time.Second}, 10 * time.Second, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			bound := Bind(c.store, "id")
			var err error
			for range 3 {
				ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
				err = bound.ReadAt(ctx, "file", make([]byte, 8), 0)
				cancel()
				time.Sleep(3 * time.Second)
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%s: the third read gave %v, want %v", name, err, c.want)
			}
			time.Sleep(time.Minute) // The probes end.
		})
	}
}

// Bug 731.
func TestAReaderWithTimeWaitsForASlowObject(t *testing.T) {
	for delay, want := range map[time.Duration]error{7 * time.Second: nil, 20 * time.Second: nil, time.Hour: ErrUnreadable} {
		synctest.Test(t, func(t *testing.T) {
			if err := Bind(slowReads{file: delay}, "id").ReadAt(t.Context(), "file", make([]byte, 8), 0); !errors.Is(err, want) {
				t.Errorf("a read that takes %v gave %v, want %v", delay, err, want)
			}
			time.Sleep(time.Minute) // The probe ends.
		})
	}
}

func TestAReadOfAFolderThatHangsCanBeGivenUp(t *testing.T) {
	dir := t.TempDir()
	store, err := Open(dir)
	must(t, err)
	must(t, syscall.Mkfifo(filepath.Join(dir, "file"), 0o644)) // Opening it waits for a writer.
	release := func() {
		if writer, err := os.OpenFile(filepath.Join(dir, "file"), os.O_RDWR, 0); err == nil {
			writer.Close()
		}
	}
	defer release()
	defer time.AfterFunc(10*time.Second, release).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	wantError(t, store.ReadAt(ctx, "file", make([]byte, 1), 0), context.DeadlineExceeded)
}
