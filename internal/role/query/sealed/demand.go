package sealed

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

const (
	// maxUndeclared bounds the operands that are indexed only because filters read them. Each
	// takes about a sixth as much memory as the rows do.
	maxUndeclared = 6
	// idleSeconds is how long such an index is kept after its last use.
	idleSeconds = 600
)

// demand records which scalar indexes a shelf's regions should have. A read never makes an index
// and never waits for one. It notes what it would have used, and Index makes that later.
type demand struct {
	positions atomic.Bool // a dense search has been filtered by text

	mu       sync.Mutex // guards the fields below, and what they point to
	fields   []string   // that are declared
	operands map[string]*operandUse
	dense    []denseField // that have been searched; replaced, never modified
}

type operandUse struct {
	test     *filter.Test
	declared bool
	lastUsed int64 // as seconds gives it
	// combined has the other operands of the filters that required this one, and when each was last seen.
	combined map[string]int64
}

// indexSpec describes the index of one operand.
type indexSpec struct {
	test     *filter.Test
	combined []string // other operands, which have indexes too, whose marks its lists carry
}

func (a indexSpec) equal(b indexSpec) bool {
	return a.test.Operand == b.test.Operand && slices.Equal(a.combined, b.combined)
}

// Declare names the fields that are indexed whether or not any filter reads them. It reports
// whether they have changed. The schema is the newest, since the shelf's own may lack some fields.
func (s *Shelf) Declare(newest *schema.Schema, fields []string) (changed bool) {
	s.postingFields.Store(new(postings.FieldsOf(newest)))
	d := &s.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Equal(d.fields, fields) {
		return false
	}
	d.fields = fields
	for _, use := range d.operands {
		use.declared = false
	}
	for _, test := range filter.FieldTests(newest, fields) {
		if d.operands[test.Operand] == nil {
			d.add(test, seconds()-idleSeconds)
		}
		use := d.operands[test.Operand]
		use.test, use.declared = test, true
	}
	return true
}

func (d *demand) add(test *filter.Test, lastUsed int64) {
	if d.operands == nil {
		d.operands = map[string]*operandUse{}
	}
	d.operands[test.Operand] = &operandUse{test: test, lastUsed: lastUsed, combined: map[string]int64{}}
}

func (d *demand) undeclared() (n int) {
	for _, use := range d.operands {
		if !use.declared {
			n++
		}
	}
	return n
}

// note records that a read has a sieve, and reports whether that calls for anything new.
func (d *demand) note(sieve *filter.Sieve) (isNew bool) {
	now := seconds()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, test := range sieve.Tests {
		use := d.operands[test.Operand]
		if use != nil {
			use.lastUsed = now
		} else if d.undeclared() < maxUndeclared {
			d.add(test, now)
			isNew = true
		}
	}
	for _, required := range sieve.Required {
		operand := sieve.Tests[required].Operand
		use := d.operands[operand]
		for _, other := range sieve.Tests {
			if use != nil && other.Operand != operand && !other.OfElements() && d.operands[other.Operand] != nil {
				_, known := use.combined[other.Operand]
				use.combined[other.Operand], isNew = now, isNew || !known
			}
		}
	}
	return isNew
}

// specs forgets what has long gone unused, and returns the rest in a fixed order.
func (d *demand) specs() (specs []indexSpec) {
	idleFrom := seconds() - idleSeconds
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.operands, func(_ string, use *operandUse) bool { return !use.declared && use.lastUsed <= idleFrom })
	for _, operand := range slices.Sorted(maps.Keys(d.operands)) {
		use := d.operands[operand]
		maps.DeleteFunc(use.combined, func(other string, lastSeen int64) bool { return lastSeen <= idleFrom || d.operands[other] == nil })
		specs = append(specs, indexSpec{use.test, slices.Sorted(maps.Keys(use.combined))})
	}
	return specs
}
