package sim

import (
	"io"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"
)

// TestDrops runs half as many seeds as TestSeeds, and takes the same flags.
func TestDrops(t *testing.T) {
	seeds := (*seedCount + 1) / 2
	if testing.Short() {
		seeds = min(seeds, 4)
	}
	var trace io.Writer
	if *seedCount == 1 {
		trace = os.Stdout
	}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range seeds {
		runs.Go(func() error {
			if _, err := RunDrop(*firstSeed+i, trace); err != nil {
				t.Error(err)
			}
			return nil
		})
	}
	_ = runs.Wait()
}
