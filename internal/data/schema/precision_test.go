package schema

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestNarrowVectorsRoundToTheNearestAndKeepTheirBits(t *testing.T) {
	for _, c := range []struct {
		p           Precision
		given, want []float32
		packed      string
		refused     []float32
	}{
		{Float16Vector, []float32{0.1, 65504, 2049}, []float32{0.0999755859375, 65504, 2048}, "\x66\x2e\xff\x7b\x00\x68", []float32{65520, float32(math.NaN())}},
		{BFloat16Vector, []float32{0.1, 257, 259}, []float32{0.10009765625, 256, 260}, "\xcd\x3d\x80\x43\x82\x43", []float32{math.MaxFloat32}},
		{Int8Vector, []float32{-128, 0, 127}, []float32{-128, 0, 127}, "\x80\x00\x7f", []float32{128, 0.5, 1 << 40}},
	} {
		got := make([]float32, len(c.given))
		c.p.Unpack(got, []byte(c.packed))
		if err := c.p.Round(c.given); err != nil || !slices.Equal(c.given, c.want) || !slices.Equal(got, c.want) || string(c.p.Pack(nil, got)) != c.packed {
			t.Errorf("%v: rounded to %v, unpacked %v, %v", c.p, c.given, got, err)
		}
		for _, x := range c.refused {
			if c.p.Round([]float32{x}) == nil {
				t.Errorf("%v took %v", c.p, x)
			}
		}
	}
}

func TestTimestampsAreReadAndShownInAZone(t *testing.T) {
	zone := (&Schema{Timezone: "Asia/Tokyo"}).Zone()
	for text, want := range map[string]string{
		"2026-05-01T09:30:00Z": "2026-05-01T18:30:00+09:00", "2026-05-01 09:30:00.1234567": "2026-05-01T09:30:00.123456+09:00",
		"2026-05-01": "2026-05-01T00:00:00+09:00", "2026-05-01 09:30:00+01": "2026-05-01T17:30:00+09:00",
		"9999-12-31T23:59:59Z": "9999-12-31T23:59:59Z", "1800-01-01T00:00:00Z": "1800-01-01T00:00:00Z",
	} {
		if v, err := ParseTimestamp(text, zone); err != nil || string(FormatTimestamp(v, zone)) != want {
			t.Errorf("%s is shown as %s, %v", text, FormatTimestamp(v, zone), err)
		}
	}
	for _, text := range []string{"", "1777627800", "2026-02-29", "01/05/2026", "2026-05-01T09:30:00+24:00"} {
		if _, err := ParseTimestamp(text, time.UTC); err == nil {
			t.Errorf("%q was taken for a time", text)
		}
	}
}

func TestALoweredLimitBindsOnlyNewValues(t *testing.T) {
	before := Schema{Attrs: []Field{{Name: "tags", Type: Array, Element: String, MaxLength: 4, MaxCapacity: 2}}}
	after, word := before, Value{Type: String, Bytes: []byte("rare")}
	for _, limits := range []Limits{{3, 2}, {4, 1}, {5, 3}} {
		if err := after.SetLimits("tags", limits.MaxLength, limits.MaxCapacity); err != nil {
			t.Fatal(err)
		}
		f, stored := after.Attrs[0], ArrayValue([]Value{word, word})
		if f.Check(stored) != nil || before.Attrs[0].CheckNew(stored) != nil || (f.CheckNew(stored) == nil) != (limits.MaxLength == 5) {
			t.Errorf("%v: %v as a stored value, %v as a new one", limits, f.Check(stored), f.CheckNew(stored))
		}
	}
}

func TestATimeThatSummerTimeSkipsMovesForward(t *testing.T) {
	for _, c := range []struct{ zone, text, want string }{
		{"America/Santiago", "2026-09-06", "2026-09-06T01:00:00-03:00"},
		{"Atlantic/Azores", "2026-03-29", "2026-03-29T01:00:00Z"},
		{"America/New_York", "2026-03-08 02:15:00", "2026-03-08T03:15:00-04:00"},
		{"America/New_York", "2026-03-08 02:15:00-04", "2026-03-08T01:15:00-05:00"},
		{"America/New_York", "2026-11-01 01:15:00", "2026-11-01T01:15:00-04:00"},
		{"Europe/Paris", "2026-03-29 02:15:00", "2026-03-29T03:15:00+02:00"},
	} {
		zone := (&Schema{Timezone: c.zone}).Zone()
		if v, err := ParseTimestamp(c.text, zone); err != nil || string(FormatTimestamp(v, zone)) != c.want {
			t.Errorf("%s in %s is shown as %s, %v", c.text, c.zone, FormatTimestamp(v, zone), err)
		}
	}
}

func TestADoubleIsRoundedOnlyOnce(t *testing.T) {
	for p, step := range map[Precision]float64{Float16Vector: 0x1p-10, BFloat16Vector: 0x1p-7} {
		for x, want := range map[float64]float64{1 + step/2 + 1e-12: 1 + step, 1 + 1.5*step - 1e-12: 1 + step, 1 + step/2: 1, 1e-60: 0} {
			got := []float32{p.Narrow(x), p.Narrow(-x)}
			if err := p.Round(got); err != nil || float64(got[0]) != want || float64(got[1]) != -want {
				t.Errorf("a %v holds ±%v as %v, %v", p, x, got, err)
			}
		}
	}
}
