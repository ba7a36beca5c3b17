package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

const (
	// readsPerCensus is about how many query nodes are read at once. Each takes a new
	// connection, and a thousand would make this part's load late.
	readsPerCensus = 250
	// oldestReading is inside the half minute after which some networks forget a path.
	oldestReading = 18 * time.Second
)

// A watcher follows a server's processes as they stop, restart and join.
type watcher struct {
	target      Target
	known       []watched // by process
	coresJoined int
	turn        int
}

// watched is what is known of one process.
type watched struct {
	last   reading // the latest that succeeded
	usage  Usage   // up to then
	rated  bool    // that was between two readings
	silent bool    // it has failed since
}

// A census is what the processes have used since the one before. Hundreds of query
// nodes take turns, so their figures cover up to 20 s, and are as old.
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
	w.known = append(w.known, make([]watched, len(w.target.Processes)-len(w.known))...)
	due := w.due(time.Now())
	askEach(len(due), func(i int) { w.known[due[i]].take(w.target.read(ctx, w.target.Processes[due[i]])) })
	asker.Wait()

	w.coresJoined += cores
	c := census{roles: make(map[string]Usage), coresJoined: w.coresJoined}
	for i, p := range w.target.Processes {
		if w.known[i].silent {
			c.unread++
		} else {
			c.roles[p.Role] = c.roles[p.Role].plus(w.known[i].usage)
		}
	}
	w.target.Processes = slices.Concat(w.target.Processes, joined)
	return c
}

// due returns the processes to read in this turn.
func (w *watcher) due(now time.Time) (due []int) {
	turns := 1 + len(w.known)/(readsPerCensus+1)
	for i, k := range w.known {
		waits := w.target.Processes[i].Role == meta.QueryRole && k.rated && !k.silent && now.Sub(k.last.at) < oldestReading
		if !waits || (i+w.turn)%turns == 0 {
			due = append(due, i)
		}
	}
	return due
}

func (k *watched) take(now reading) {
	k.silent = now.at.IsZero()
	if k.silent {
		return
	}
	// The system can tell of a paused process, whose counters must not then seem to begin again from zero.
	if !now.told && now.cpu >= k.last.cpu {
		now.work = k.last.work
	}
	k.last, k.usage, k.rated = now, now.since(k.last), !k.last.at.IsZero()
}
