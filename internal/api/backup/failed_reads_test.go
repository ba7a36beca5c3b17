package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// failingPlace fails the read of some number, from 1.
type failingPlace struct {
	blob.Store
	reads, failing int
}

var errBlip = errors.New("a blip")

func (p *failingPlace) fails() bool {
	p.reads++
	return p.reads == p.failing
}

func (p *failingPlace) Get(ctx context.Context, name string) ([]byte, error) {
	if p.fails() {
		return nil, errBlip
	}
	return p.Store.Get(ctx, name)
}

func (p *failingPlace) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if p.fails() {
		return nil, errBlip
	}
	return p.Store.List(ctx, folder)
}

// Bugs 2060 and 2061. Each job's result depends on deletes that only the place still has.
func TestEachFailedReadGivesTheRightResultOrAnError(t *testing.T) {
	a, b, first := twoClusters(t)
	a.delete("c", 6, 7)
	a.write("c", 7)
	second := a.backUp("c")
	a.expire()
	a.delete("c", 8)
	a.backUp("c")
	a.expire()
	a.check(Retire(t.Context(), a.place, "c", "a"))

	restore := func(in *fakeCluster, m *Manifest) func(blob.Store) (string, error) {
		return func(place blob.Store) (string, error) {
			keys, err := a.sorted(a.models[m].keys).index()
			a.check(err)
			p := newPlan(in, place, m, keys, "copy", Options{Until: hlc.Max})
			defer p.Close()
			if err := p.readDeletes(t.Context()); err != nil {
				return "", err
			}
			err = p.holdRows()
			return fmt.Sprint(p.Held, p.Gaps), err
		}
	}
	for name, job := range map[string]func(blob.Store) (string, error){
		"a restore":                    restore(a, first),
		"a restore of relisted rows":   restore(a, second),
		"a restore in another cluster": restore(b, second),
		"a listing": func(place blob.Store) (string, error) {
			backups, unreadable, err := ListUnder(t.Context(), place, "c")
			return fmt.Sprint(len(backups), unreadable), err
		},
		"a backup": func(place blob.Store) (string, error) {
			def := a.named("c").def
			d, err := beginBackup(t.Context(), a, place, &def)
			if err != nil {
				return "", err
			}
			d.Snapshot = admin.Snapshot{Cluster: a.id, Collection: &def, Time: a.tick()}
			err = d.recordDeletes(t.Context(), a.sorted([]int64{0, 7}))
			return fmt.Sprint(d.Sequence, d.Earlier, d.Known), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			healthy := &failingPlace{Store: a.place}
			want, err := job(healthy)
			if err != nil {
				t.Fatal(err)
			}
			for n := 1; n <= healthy.reads; n++ {
				got, err := job(&failingPlace{Store: a.place, failing: n})
				if !errors.Is(err, errBlip) && (err != nil || got != want) {
					t.Errorf("when read %d failed, the result was %s, with the error %v; want %s", n, got, err, want)
				}
			}
		})
	}
}

// unmountedPlace has lost all its files since they were listed.
type unmountedPlace struct{ blob.Store }

func (unmountedPlace) Get(context.Context, string) ([]byte, error)         { return nil, blob.ErrNotFound }
func (unmountedPlace) ReadAt(context.Context, string, []byte, int64) error { return blob.ErrNotFound }

// Bug 2061.
func TestAPlaceThatIsUnmountedPartOfTheWayLeavesNoGap(t *testing.T) {
	a, _, first := twoClusters(t)
	a.delete("c", 7)
	a.backUp("c")
	keys, err := a.sorted(a.models[first].keys).index()
	a.check(err)
	p := newPlan(a, a.place, first, keys, "copy", Options{Until: hlc.Max})
	defer p.Close()
	a.check(p.readDeletes(t.Context()))
	p.store = unmountedPlace{a.place}
	if err := p.readBackups(t.Context()); err == nil {
		t.Fatal("the later backup's deletes were taken for lost")
	}
}
