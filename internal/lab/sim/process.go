package sim

import (
	"fmt"
	"math"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// drift is how much faster or slower than true time a node's elapsed time may run.
	drift = 0.01
	// noAlarm is later than any elapsed time.
	noAlarm time.Duration = math.MaxInt64
)

// program is what runs in a process.
type program interface {
	// boot starts from nothing but the disk, and halt loses all else.
	boot()
	halt()
	// learn takes the newest catalog and view, as a node does on etcd's notices.
	learn()
	receive(from transport.Addr, kind transport.Kind, body []byte)
	step()
}

// process is one node: its clocks, and whether it is running.
type process struct {
	uplink uplink
	*world
	program program
	addr    transport.Addr
	role    string

	up, paused bool
	blind      bool // it hears of no new catalog or view
	life       int  // counts starts
	held       []func()
	troubled   time.Duration // the last moment at which it was the victim of a fault

	// suspendedAt, unless zero, is when the machine was suspended. Its elapsed time will not show the pause.
	suspendedAt time.Duration

	born  time.Duration
	rate  float64
	skew  time.Duration
	alarm time.Duration // the elapsed time of the next step
}

func (w *world) newProcess(role string, number int, program program) *process {
	p := &process{
		world: w, program: program, role: role, addr: transport.Addr(fmt.Sprintf("%s-%d", role, number)),
		rate: 1 + drift*(2*w.rand.Float64()-1),
	}
	w.processes = append(w.processes, p)
	return p
}

func (p *process) elapsed() time.Duration { return 1 + time.Duration(float64(p.now-p.born)*p.rate) }

func (p *process) wall() time.Time { return epoch.Add(p.now + p.skew) }

func (p *process) start() {
	if p.up {
		return
	}
	p.up, p.life, p.born, p.alarm = true, p.life+1, p.now, noAlarm
	p.program.boot()
	p.poll()
}

func (p *process) poll() {
	if !p.blind {
		p.program.learn()
	}
	p.later(p.upTo(200*time.Millisecond), p.poll)
}

func (p *process) kill() {
	if p.up {
		p.up, p.paused, p.held, p.suspendedAt = false, false, nil, 0
		p.program.halt()
	}
}

// resume runs what a pause held back. In half the cases the order is shuffled,
// as when goroutines race: a query may then be served before the replication stream is read.
func (p *process) resume() {
	held, spread := p.held, pick(p.world, 1, time.Millisecond)
	p.paused, p.held = false, nil
	if p.suspendedAt != 0 {
		length := p.now - p.suspendedAt
		p.born, p.suspendedAt = p.born+length, 0
		switch g := p.program.(type) {
		case *gatewayNode:
			g.machine.Suspended(g.elapsed(), length)
			g.checkLeases()
		case *statelessNode:
			g.suspensions.Suspended(g.elapsed(), length)
		}
	}
	for _, do := range held {
		p.later(p.upTo(spread), do)
	}
}

// later runs do in this life of the process, after d and once it is not paused.
func (p *process) later(d time.Duration, do func()) {
	life := p.life
	p.after(d, func() {
		if p.life == life {
			p.run(do)
		}
	})
}

func (p *process) run(do func()) {
	if p.paused {
		p.held = append(p.held, do)
	} else if p.up {
		do()
	}
}

// wakeAt sees that the program steps at an elapsed time, if not before.
func (p *process) wakeAt(elapsed time.Duration) {
	if elapsed >= p.alarm {
		return
	}
	p.alarm = elapsed
	p.later(time.Duration(float64(elapsed-p.elapsed())/p.rate)+time.Microsecond, func() {
		if p.alarm == elapsed {
			p.alarm = noAlarm
			p.program.step()
		}
	})
}

// wakeSoon steps the program in a moment, so that some events share a step.
func (p *process) wakeSoon() { p.wakeAt(p.elapsed() + p.upTo(100*time.Microsecond)) }

// idle is a program that does nothing by itself.
type idle struct{}

func (idle) boot()                                          {}
func (idle) halt()                                          {}
func (idle) learn()                                         {}
func (idle) receive(transport.Addr, transport.Kind, []byte) {}
func (idle) step()                                          {}
