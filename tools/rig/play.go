//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// starvedUploads is what the store takes during a limit event, as a multiple of the bytes inserted. Each row is uploaded
	// twice before it is sealed, so seals fall behind without stopping, which is when the coordinator slows inserts.
	starvedUploads = 1.2
	// maxStarvation ends a limit event that has had no effect.
	maxStarvation = 40 * time.Second
)

// A player carries out a plan.
type player struct {
	*options
	cluster *cluster
	record  *record

	background   sync.WaitGroup
	stopStealing context.CancelFunc

	mu         sync.Mutex // guards conditions
	conditions conditions
}

// play returns at the plan's end, once it has woken every paused node.
func (p *player) play(ctx context.Context, events plan) error {
	ctx, cancel := context.WithCancel(ctx)
	defer p.background.Wait()
	defer cancel()
	p.stopStealing = func() {}
	for _, e := range events {
		if err := wait.Sleep(ctx, e.at-p.record.now()); err != nil {
			return err
		}
		if err := p.act(ctx, e); err != nil {
			return fmt.Errorf("%s: %w", e.text, err)
		}
	}
	return nil
}

func (p *player) act(ctx context.Context, e event) error {
	switch e.verb {
	case "phase", "end":
	case "burst": // The benchmark has it in its schedule.
		p.record.note(p.record.now(), e.verb, e.text)
	case "store":
		return p.change(ctx, func(c *conditions) {
			c.Least, c.Most, c.BytesPerSecond = seconds(e.numbers[0]/1e3), seconds(e.numbers[1]/1e3), e.numbers[2]*1e6*p.byteScale()
			c.PartBytes = int(fullPartBytes * p.byteScale())
		})
	case "start":
		p.record.note(p.record.now(), e.verb, e.text)
		return each(p.cluster.nodes, (*node).start)
	case "move":
		at := p.record.now()
		what, err := p.cluster.moveLead(ctx)
		if err != nil {
			p.record.note(at, refused, fmt.Sprint("move ", what, " failed: ", err))
		} else {
			p.record.note(at, e.verb, "move "+what)
		}
	case "limit":
		p.background.Go(func() { p.warn(e, p.forceLimit(ctx, seconds(e.numbers[0]))) })
	case "sh":
		cmd := exec.CommandContext(ctx, "sh", "-c", e.word)
		cmd.Dir, cmd.Stdout, cmd.Stderr = p.out, os.Stderr, os.Stderr
		p.background.Go(func() { p.warn(e, cmd.Run()) })
	default:
		nodes, err := p.cluster.find(ctx, e.word)
		if err != nil {
			return err
		}
		return p.actOn(ctx, e, nodes)
	}
	return nil
}

func (p *player) actOn(ctx context.Context, e event, nodes []*node) error {
	var names []string
	for _, n := range nodes {
		names = append(names, n.name)
	}
	switch e.verb {
	case "cap":
		return each(nodes, func(n *node) error { return n.capLink(e.numbers[0] * 1e6 * p.byteScale()) })
	case "delay":
		if err := p.change(ctx, func(c *conditions) { c.Delay = seconds(e.numbers[0] / 1e3) }); err != nil {
			return err
		}
		return each(nodes, func(n *node) error { return n.divert(e.numbers[0] > 0) })
	case "steal":
		p.stopStealing()
		if e.numbers[0] > 0 {
			stealing, stop := context.WithCancel(ctx)
			p.stopStealing = stop
			p.background.Go(func() { p.steal(stealing, e, nodes) })
		}
	case "pause":
		p.record.note(p.record.now(), e.verb, e.text+" "+strings.Join(names, " "))
		for _, n := range nodes {
			p.background.Go(func() { n.pause(ctx, seconds(e.numbers[0]/1e3)) })
		}
	case "kill":
		p.record.note(p.record.now(), e.verb, e.text+" "+strings.Join(names, " "))
		for _, n := range nodes {
			n.kill()
		}
	case "profile", "trace":
		for _, n := range nodes {
			p.background.Go(func() { p.warn(e, p.saveProfile(ctx, e, n)) })
		}
	}
	return nil
}

func each(nodes []*node, do func(*node) error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, do(n))
	}
	return err
}

// warn puts the failure of an event that runs in the background into the report.
func (p *player) warn(e event, err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		p.record.note(e.at, refused, fmt.Sprint(e.text, " failed: ", err))
	}
}

func (p *player) change(ctx context.Context, edit func(*conditions)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.conditions)
	return p.cluster.setConditions(ctx, p.conditions)
}

// steal stops the nodes at random, as a busy host would.
func (p *player) steal(ctx context.Context, e event, nodes []*node) {
	random := rand.New(rand.NewPCG(p.Seed, uint64(e.at)))
	for wait.Sleep(ctx, seconds(e.numbers[1]*(0.5+random.Float64()))) == nil {
		n := nodes[random.IntN(len(nodes))]
		p.record.note(p.record.now(), e.verb, "steal "+n.name)
		p.background.Go(func() { n.pause(ctx, seconds(e.numbers[0]/1e3)) })
	}
}

// forceLimit makes the coordinator slow inserts for a while, by the cause that it has in production.
func (p *player) forceLimit(ctx context.Context, length time.Duration) (err error) {
	if err := p.change(ctx, func(c *conditions) { c.UploadBytesPerSecond = starvedUploads * p.Inserts * 4 * float64(p.Dim) }); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, p.change(context.WithoutCancel(ctx), func(c *conditions) { c.UploadBytesPerSecond = 0 }))
	}()
	for began := time.Now(); !p.record.limited(); {
		if time.Since(began) > maxStarvation {
			return fmt.Errorf("inserts were not slowed within %v", maxStarvation)
		}
		if err := wait.Sleep(ctx, sampleEvery); err != nil {
			return err
		}
	}
	p.record.note(p.record.now(), "limit", "inserts are slowed")
	return wait.Sleep(ctx, length)
}

func (p *player) saveProfile(ctx context.Context, e event, n *node) error {
	data, err := n.get(ctx, seconds(e.numbers[0])+time.Minute, fmt.Sprintf("/debug/pprof/%s?seconds=%v", e.verb, e.numbers[0]))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(p.out, fmt.Sprintf("%s-%v.%s", n.name, e.at.Seconds(), e.verb)), data, 0o644)
}
