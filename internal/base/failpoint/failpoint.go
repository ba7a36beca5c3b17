// Package failpoint lets a test stop, delay or fail a running node at a named
// moment. Points are inert until set, and a node accepts settings only if it
// was started with TIDEWATER_FAILPOINTS=1 in its environment.
//
// The registry is global on purpose: a point must be reachable from anywhere
// without showing in any signature.
package failpoint

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrInjected is what a point set to "fail" returns.
var ErrInjected = errors.New("injected failure")

type action struct {
	verb string
	span time.Duration
	// collection is the one whose work a "panic" strikes.
	collection string
}

var (
	setting sync.Mutex                        // serialises Set
	points  atomic.Pointer[map[string]action] // nil when no point is set
)

func lookup(name string) action {
	if set := points.Load(); set != nil {
		return (*set)[name]
	}
	return action{}
}

// Hit performs the action set for name, if there is one.
func Hit(name string) error {
	switch a := lookup(name); a.verb {
	case "fail":
		return fmt.Errorf("%w at %s", ErrInjected, name)
	case "sleep":
		time.Sleep(a.span)
	case "kill":
		return syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case "pause":
		return errors.Join(Set(name, ""), pause())
	}
	return nil
}

// pause stops the process, and returns once it has been continued. Another thread may
// take the signal, so without that wait the caller would run on past its failpoint.
func pause() error {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	defer signal.Stop(continued)
	if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
		return err
	}
	<-continued
	return nil
}

// Panic panics if the point is set to "panic" with that collection's name.
func Panic(name, collection string) {
	if a := lookup(name); a.verb == "panic" && a.collection == collection {
		panic("injected panic at " + name)
	}
}

// Wall returns the wall clock, moved by the point "clock".
func Wall() time.Time { return time.Now().Round(0).Add(lookup("clock").span) }

// Set gives a point its action: "fail", "kill", "pause" (once), "sleep 50ms",
// "lossy" (for links), "shift -10s" (for "clock"), "panic COLLECTION" (for the points that call Panic), or "" for none.
func Set(name, spec string) (err error) {
	verb, arg, _ := strings.Cut(strings.TrimSpace(spec), " ")
	a := action{verb: verb}
	switch verb {
	case "", "fail", "kill", "pause", "lossy":
	case "panic":
		a.collection = arg
	case "sleep", "shift":
		if a.span, err = time.ParseDuration(arg); err != nil {
			return err
		}
	default:
		return fmt.Errorf("unknown failpoint action %q", verb)
	}
	setting.Lock()
	defer setting.Unlock()
	next := map[string]action{}
	if set := points.Load(); set != nil {
		maps.Copy(next, *set)
	}
	if next[name] = a; verb == "" {
		delete(next, name)
	}
	if len(next) == 0 {
		points.Store(nil)
	} else {
		points.Store(&next)
	}
	return nil
}

// Register serves "PUT /failpoints/NAME", whose body is the action, if the
// environment allows it.
func Register(mux *http.ServeMux) {
	// TIDEWATER_FAILPOINTS=1 lets a test cause a fault at an exact moment. It is off because whoever may call this route
	// can stop the node or fail its work. Turn it on only in test clusters. See journal/testing/fault-suite.md.
	if os.Getenv("TIDEWATER_FAILPOINTS") != "1" {
		return
	}
	mux.HandleFunc("PUT /failpoints/{name...}", func(w http.ResponseWriter, r *http.Request) {
		spec, err := io.ReadAll(io.LimitReader(r.Body, 256))
		if err == nil {
			err = Set(r.PathValue("name"), string(spec))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
}

// A "lossy" link holds up a share of its reads or writes, and all behind them, as TCP does when it
// loses a packet. It is harsher than real loss, from which a busy connection recovers sooner.
const lossRate, retransmitTimeout = 0.05, 200 * time.Millisecond

// Link returns what to do with traffic in a direction, "to" or "from", between
// this node and addr, by the points "link/DIRECTION/ADDR" and "link/DIRECTION/*".
func Link(direction, addr string) (drop bool, delay time.Duration) {
	if points.Load() == nil { // so that no name is built
		return false, 0
	}
	one, all := lookup("link/"+direction+"/"+addr), lookup("link/"+direction+"/*")
	if (one.verb == "lossy" || all.verb == "lossy") && rand.Float64() < lossRate {
		one.span = retransmitTimeout
	}
	return one.verb == "fail" || all.verb == "fail", max(one.span, all.span)
}
