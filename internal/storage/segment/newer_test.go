package segment

import (
	"errors"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestAPartWithAnUnknownExtension(t *testing.T) {
	for tag, want := range map[codec.Tag]error{100: nil, 100 | codec.Required: codec.ErrTooNew} {
		store, centroids := blob.NewMemory(), []float32{1, 2}
		b := newBuilder(baseFile, 1, 0)
		b.add(0, func(w *codec.Writer) {
			w.Floats(centroids)
			new(ivf.Lineage).Encode(w)
			w.Extension(tag, func() { w.Text("new") })
		})
		if err := b.put(t.Context(), store, "base"); err != nil {
			t.Fatal(err)
		}
		base, err := OpenBase(t.Context(), store, "base")
		if !errors.Is(err, want) || errors.Is(err, ErrDamaged) || err == nil && !slices.Equal(base.Centres, centroids) {
			t.Errorf("extension %#x: %+v, %v", tag, base, err)
		}
	}
}
