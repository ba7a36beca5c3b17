package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

func TestIDTableAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	var table idTable
	model, random := map[[16]byte]hlc.Timestamp{}, rand.New(rand.NewPCG(1, 2))
	for step := hlc.Timestamp(1); step < 400_000; step++ {
		var id [16]byte
		id[0], id[9] = byte(random.IntN(100)), byte(random.IntN(100))
		if got := table.get(id); got != model[id] {
			t.Fatalf("step %d: got the time %d, want %d", step, got, model[id])
		}
		switch growing := step/100_000%2 == 0; {
		case growing && random.IntN(4) > 0:
			table.put(id, step)
			model[id] = step
		case random.IntN(4) == 0:
			table.remove(id, step) // which is not its time
		default:
			table.remove(id, model[id])
			delete(model, id)
		}
	}
	if slots := len(table.parts[0].slots); slots > 64 {
		t.Errorf("with %d IDs left, one part still has %d slots", len(model), slots)
	}
}
