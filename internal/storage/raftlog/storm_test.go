package raftlog

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var (
	seeds = flag.Uint64("seeds", 300, "how many seeds TestStorm runs")
	// -narrate shows the steps that led to a failure. It is off because it would print them for hundreds of seeds. Turn it
	// on to replay one seed that failed. See journal/log/log.md.
	narrate = flag.Bool("narrate", false, "print the simulated replicas' logs and faults")
)

// TestStorm throws every fault at a shard, heals it, and requires that nothing
// committed was lost and that it works again. To study one seed:
//
//	go test ./internal/storage/raftlog -run 'TestStorm/^17$' -seeds 18 -narrate
func TestStorm(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStorm(t, seed)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(8) {
		if first, second := runStorm(t, seed), runStorm(t, seed); first != second {
			t.Errorf("seed %d sent different messages the second time", seed)
		}
	}
}

type storm struct {
	*cluster
	members []*node
	backups map[*node][]*MemFS
	over    bool
}

func runStorm(t *testing.T, seed uint64) (trace uint64) {
	size := []int{3, 5, 3, 1, 3, 2, 3, 5}[seed%8]
	s := &storm{cluster: newCluster(t, seed, size, 2), backups: map[*node][]*MemFS{}}
	s.members = slices.Clone(s.nodes[:size])
	s.delay, s.syncTime = time.Millisecond+s.upTo(10*time.Millisecond), s.upTo(20*time.Millisecond)
	s.want(s.members...)
	for _, n := range s.nodes {
		s.after(s.upTo(300*time.Millisecond), func() { s.start(n) })
	}
	s.load()
	// Each seed has its own mix: a fault that is always on hides the others.
	faults := slices.DeleteFunc(s.faults(), func(fault) bool { return s.rand.IntN(4) == 0 })
	gap := 200*time.Millisecond + s.upTo(2*time.Second)
	for range 40 {
		f, n := faults[s.rand.IntN(len(faults))], s.nodes[s.rand.IntN(len(s.nodes))]
		if leader := s.leader(); leader != nil && s.rand.IntN(3) == 0 {
			n = leader
		}
		s.say(f.name, n)
		f.strike(n)
		s.run(s.upTo(gap))
	}

	s.say("heal", s.members...)
	s.over, s.chaos = true, 0
	s.run(5 * time.Second) // Every fault undoes itself by then.
	s.start(s.nodes...)
	s.awaitWhole(s.members...)
	s.commit(1)
	s.await("every member to apply everything", func() bool {
		return !slices.ContainsFunc(s.members, func(n *node) bool { return n.index < s.ledger.last() })
	})
	return s.trace
}

func (s *storm) say(what string, nodes ...*node) {
	if *narrate {
		fmt.Println("---", s.now, what, addrs(nodes...))
	}
}

// load keeps writing, reading, trimming and backing up, at deposed leaders too.
func (s *storm) load() {
	s.checkTestimony()
	for _, n := range s.nodes {
		switch dice := s.rand.IntN(100); {
		case dice < 40:
			s.propose(n)
		case dice < 70:
			s.read(n)
		case dice < 72:
			s.trim(n)
		case dice < 73:
			s.backups[n] = append(s.backups[n], n.fs.Clone())
		}
	}
	if !s.over {
		s.after(s.upTo(40*time.Millisecond), s.load)
	}
}

type fault struct {
	name   string
	strike func(*node)
}

func (s *storm) faults() []fault {
	return []fault{
		{"kill", func(n *node) { s.kill(n); s.restartSoon(n) }},
		{"power loss", func(n *node) { s.cutPower(n); s.restartSoon(n) }},
		{"blackout", func(*node) { s.cutPower(s.nodes...); s.restartSoon(s.nodes...) }},
		{"pause", func(n *node) { n.paused = true; s.soon(func() { s.resume(n) }) }},
		{"isolate", func(n *node) { s.isolate(n); s.soon(func() { clear(s.cut) }) }},
		{"cut links", func(*node) { s.cutLinks() }},
		{"bad network", func(*node) { s.chaos = s.rand.Float64() / 4; s.soon(func() { s.chaos = 0 }) }},
		{"slow disk", func(n *node) { n.slowDisk = s.upTo(time.Second); s.soon(func() { n.slowDisk = 0 }) }},
		{"full disk", func(n *node) {
			fs := n.fs
			fs.FailAfter(s.rand.IntN(8))
			s.soon(func() { fs.FailAfter(-1); s.start(n) })
		}},
		{"step down", func(n *node) { s.tell(n, n.Replica, func() { n.StepDown() }) }},
		{"move", s.move},
		{"lose disks", s.loseDisks},
		{"lose disks", s.loseDisks},
		{"lose disks", s.loseDisks},
	}
}

func (s *storm) soon(do func()) { s.after(s.upTo(s.upTo(4*time.Second)), do) }

func (s *storm) restartSoon(nodes ...*node) {
	for _, n := range nodes {
		s.soon(func() { s.start(n) })
	}
}

// cutLinks cuts some links, each in one direction.
func (s *storm) cutLinks() {
	for range len(s.nodes) * 2 {
		s.cut[[2]*node{s.nodes[s.rand.IntN(len(s.nodes))], s.nodes[s.rand.IntN(len(s.nodes))]}] = true
	}
	s.soon(func() { clear(s.cut) })
}

// move wants n in place of a member.
func (s *storm) move(n *node) {
	if !slices.Contains(s.members, n) {
		s.members[s.rand.IntN(len(s.members))] = n
		s.want(s.members...)
	}
}

// loseDisks takes the disks of a minority, at the worst time that it can
// arrange. It waits for the last loss to be repaired: more would be a majority.
func (s *storm) loseDisks(n *node) {
	if !s.within(3*time.Second, func() bool { return s.whole(s.members...) }) {
		return
	}
	victims := slices.Clone(s.members)
	s.rand.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	minority := (len(victims) - 1) / 2
	for _, v := range victims[:minority] {
		s.backups[v] = append(s.backups[v], v.fs.Clone())
	}
	if s.rand.IntN(2) == 0 { // Let the victims' copies be the ones that make a majority.
		for _, laggard := range victims[len(victims)-minority:] {
			s.isolate(laggard)
		}
		s.run(s.upTo(900 * time.Millisecond))
		clear(s.cut)
	}
	for _, v := range victims[:minority] {
		s.cutPower(v)
		s.spoil(v)
		s.restartSoon(v)
	}
	if leader := s.leader(); leader != nil && s.rand.IntN(2) == 0 {
		s.isolate(leader)
		s.soon(func() { clear(s.cut) })
	} else if s.rand.IntN(2) == 0 {
		s.cutPower(n)
		s.restartSoon(n)
	}
}

func (s *storm) spoil(n *node) {
	backups := s.backups[n]
	switch s.rand.IntN(5) {
	case 0:
		s.say("empty disk", n)
		n.fs = NewMemFS()
	case 1:
		s.say("flipped bit", n)
		n.fs.Flip(s.rand)
	case 2:
		s.say("ancient disk", n)
		n.fs = backups[s.rand.IntN(len(backups))].Clone()
	default:
		s.say("old disk", n)
		n.fs = backups[len(backups)-1].Clone()
	}
}
