package bench

import (
	"context"
	"slices"
	"sync"
)

// A watcher follows a server's processes as they stop, restart and join.
type watcher struct {
	target      Target
	last        []reading // the latest that succeeded, by process
	coresJoined int
	turn        int
}

// A census is what the processes have used since the one before.
type census struct {
	roles       map[string]Usage
	unread      int
	coresJoined int // since the watcher began
}

func (w *watcher) read(ctx context.Context) census {
	var (
		asker  sync.WaitGroup
		joined []Process
		cores  int
	)
	w.turn++
	asker.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
		defer cancel()
		joined, cores = w.target.newcomers(ctx, w.turn)
	})
	processes := w.target.Processes
	readings := make([]reading, len(processes))
	askEach(len(processes), func(i int) { readings[i] = w.target.read(ctx, processes[i]) })
	asker.Wait()

	w.coresJoined += cores
	c := census{roles: make(map[string]Usage), coresJoined: w.coresJoined}
	for i, now := range readings {
		if i == len(w.last) {
			w.last = append(w.last, reading{})
		}
		if now.at.IsZero() {
			c.unread++
			continue
		}
		c.roles[processes[i].Role] = c.roles[processes[i].Role].plus(now.since(w.last[i]))
		w.last[i] = now
	}
	w.target.Processes = slices.Concat(processes, joined)
	return c
}
