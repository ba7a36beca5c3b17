package view

import (
	"errors"
	"fmt"
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// arbitrary fills every field, so one that Diff does not know of fails the test.
func arbitrary[T any](r *rand.Rand) T {
	v, _ := quick.Value(reflect.TypeFor[T](), r)
	return v.Interface().(T)
}

// vary returns a list with some items dropped, some added, and some changed in one field.
func vary[T any](r *rand.Rand, from []T) (to []T) {
	for _, item := range from {
		switch r.Intn(6) {
		case 0:
			continue
		case 1:
			to = append(to, arbitrary[T](r))
		case 2, 3:
			field := r.Intn(reflect.TypeFor[T]().NumField())
			reflect.ValueOf(&item).Elem().Field(field).Set(reflect.ValueOf(arbitrary[T](r)).Field(field))
		}
		to = append(to, item)
	}
	return to
}

func FuzzADiffLeadsToItsView(f *testing.F) {
	for seed := range int64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed int64) {
		r := rand.New(rand.NewSource(seed))
		a, b := arbitrary[View](r), arbitrary[View](r)
		if seed%2 == 0 { // as in real views
			slices.SortFunc(a.Regions, func(a, b Region) int { return a.compare(&b) })
			slices.SortFunc(a.Deltas, func(a, b Delta) int { return a.compare(&b) })
		}
		b.Regions, b.Deltas = vary(r, a.Regions), vary(r, a.Deltas)
		for _, pair := range [][2]*View{{&a, &b}, {&b, &a}, {{}, &a}, {&a, {}}} {
			from, to := pair[0], pair[1]
			before := fmt.Sprint(from) // which, unlike DeepEqual, takes an empty list for nil
			if got, err := to.Since(from).Apply(from); err != nil || fmt.Sprint(got) != fmt.Sprint(to) || fmt.Sprint(from) != before {
				t.Fatalf("from %v\ngot  %v, %v\nwant %v", from, got, err, to)
			}
		}
	})
}

func FuzzApply(f *testing.F) {
	_, first, second := history()
	f.Add([]byte(second.Since(first)))
	f.Fuzz(func(_ *testing.T, d []byte) { _, _ = Diff(d).Apply(first) })
}

func TestADiffDoesNotApplyToARivalsView(t *testing.T) {
	_, first, second := history()
	rival := *first
	rival.Stamp++
	if _, err := second.Since(first).Apply(&rival); !errors.Is(err, ErrInvalid) {
		t.Fatal(err)
	}
}

// large returns the first view of a collection of 400M rows on a thousand nodes.
func large() *View {
	v := &View{Collection: 7, Number: 1, Stamp: rand.Uint64(), Frontier: 1 << 60}
	for range 1800 {
		v.seal()
	}
	for range 8000 {
		v.admit()
	}
	v.Regions[0].Base = v.Deltas[0].After
	return v
}

// successor returns the view after a seal that commits twenty compactions.
func successor(v *View) *View {
	next := *v
	next.Number, next.Stamp, next.Regions, next.Deltas = v.Number+1, rand.Uint64(), slices.Clone(v.Regions), slices.Clone(v.Deltas)
	next.seal()
	for range 20 {
		i := rand.Intn(len(next.Regions))
		next.Regions = slices.Delete(next.Regions, i, i+1)
		next.admit()
	}
	for i := range next.Regions {
		rows, width := rand.Intn(30), 520+rand.Intn(80)
		if rand.Intn(100) == 0 {
			width *= 100
		}
		next.Regions[i].Add(rows, rows*width)
	}
	return &next
}

func (v *View) seal() {
	const step hlc.Timestamp = 1 << 30
	v.Deltas = append(v.Deltas, Delta{File: file(1000, rand.Uint64()) + ".delta", After: v.Frontier, Through: v.Frontier + step, Earliest: v.Frontier + 1, Bytes: 60 << 20})
	v.Frontier += step
}

func (v *View) admit() {
	v.LastRegion++
	r := Region{ID: v.LastRegion, File: file(1000, rand.Uint64()) + "-0.base", Base: v.Frontier, Rows: 50_000, Bytes: 27 << 20, Added: 5000, Sketch: make([]byte, 132)}
	for _, node := range rand.Perm(1000)[:2] {
		r.Owners = append(r.Owners, transport.Addr(fmt.Sprintf("node%d:7100", node)))
	}
	v.Regions = append(v.Regions, r)
}

func BenchmarkRecord(b *testing.B) {
	prev, ledger := large(), NewLedger(nil, 7)
	next := successor(prev)
	old, record, step := asJSON(next), encodeRecord(prev, next), next.Since(prev)
	run := func(name string, bytes int, f func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				if _, err := f(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(bytes), "bytes")
		})
	}
	run("write JSON", len(old), func() (any, error) { return asJSON(next), nil })
	run("write", len(record), func() (any, error) { return encodeRecord(prev, next), nil })
	run("write step", len(step), func() (any, error) { return next.Since(prev), nil })
	run("read JSON", len(old), func() (any, error) { return ledger.decode(next.Number, old) })
	run("read", len(record), func() (any, error) { return ledger.decode(next.Number, record) })
	run("read step", len(step), func() (any, error) { return step.Apply(prev) })
}
