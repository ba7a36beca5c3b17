package checker

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	backupRows = 1000
	// commandTimeout ends a backup or a restore that is waiting for a node that will not return soon.
	commandTimeout = 20 * time.Second
)

func (r *Recorder) backUpAndRestore(ctx context.Context) {
	s := r.newSession()
	for sleep(ctx, pace) {
		s.restoreTwice(ctx, r.newEpisode(Backups))
	}
}

// restoreTwice backs a collection up and restores two copies, while rows are taken down: first
// in the original, and then in the first copy. The original may be dropped in between.
func (s *session) restoreTwice(ctx context.Context, e *episode) {
	original, place := e.collection, filepath.Join(s.config.Scratch, e.collection)
	defer os.RemoveAll(place)
	s.insist(ctx, original, createCollection)
	defer s.insist(ctx, original, dropCollection)
	inserted := e.insertFresh(ctx, s.anyGateway(), backupRows)
	if inserted.Outcome != OK {
		return
	}
	untouched := inserted.Keys
	// command runs the program, and meanwhile deletes rows from one collection and reads another.
	command := func(c *Call, deleteFrom string, args ...string) bool {
		running, finished := context.WithTimeout(ctx, commandTimeout)
		var clients sync.WaitGroup
		clients.Go(func() {
			defer finished()
			e.timed(c, func() {
				c.Outcome = OK
				err := s.config.Command(running, args...)
				if err != nil {
					c.Outcome, c.Error = Unknown, err.Error()
				}
			})
		})
		for pause := time.Millisecond; len(untouched) > backupRows/2 && running.Err() == nil; pause += time.Millisecond {
			e.once(ctx, Call{Kind: Delete, Collection: deleteFrom, Gateway: s.anyGateway(), Keys: untouched[:2]})
			untouched = untouched[2:]
			e.once(ctx, Call{Kind: Count, Collection: c.Collection, Gateway: s.anyGateway(), Level: Strong, To: backupRows})
			sleep(running, pause)
		}
		clients.Wait()
		return c.Outcome == OK
	}
	if !command(&Call{Kind: Backup, Collection: original}, original, "backup", original, place) {
		return
	}
	deleteFrom := original
	for n := range 2 {
		restored := fmt.Sprint(original, "_copy", n)
		ok := command(&Call{Kind: Restore, Collection: restored}, deleteFrom, "restore", original, place, "--as", restored)
		defer s.insist(ctx, restored, dropCollection)
		for g := range s.gateways { // After a failure the copy must be closed, or else complete.
			e.once(ctx, Call{Kind: Get, Collection: restored, Gateway: g, Level: Strong, To: backupRows})
		}
		if !ok {
			return
		}
		deleteFrom = restored
		if s.rand.IntN(2) == 0 {
			s.insist(ctx, original, dropCollection)
		}
	}
}
