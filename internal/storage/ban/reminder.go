package ban

import (
	"context"
	"crypto/rand"
)

// A ban that is copied from elsewhere has only its key's digest, so its row must be found by a scan. A reminder
// is an object that says that such a scan is owed, in case the command that copied the ban is interrupted.

func (l Ledger) remindersFolder() string { return l.folder + "scan-owed/" }

// Remind notes that a scan is owed.
func (l Ledger) Remind(ctx context.Context) error {
	return l.store.Put(ctx, l.remindersFolder()+rand.Text(), []byte{fileVersion})
}

// Reminded reports whether a scan is owed. Call clear once a scan that began afterwards has finished.
func (l Ledger) Reminded(ctx context.Context) (owed bool, clear func() error, err error) {
	objects, err := l.store.List(ctx, l.remindersFolder())
	return len(objects) > 0, func() error {
		for _, object := range objects {
			if err := l.store.Delete(ctx, object.Name); err != nil {
				return err
			}
		}
		return nil
	}, err
}
