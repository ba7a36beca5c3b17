// Command recallbench measures the recall and the cells of many sorts of query under the production stopping
// rule and calibrator. It clusters a collection, records for each query the nearest centroids and rows, and
// replays searches from that record. Codes, regions, filters and the network are left out.
//
//	go run ./test/recallbench -data usual -rows 2000000 -record usual.gob
package main

import (
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"sync"

	"github.com/parcelbright/tidewater/internal/index/recall"
)

var (
	data     = flag.String("data", "usual", "usual, text, wide, uneven, or a folder from scripts/embed-listings.py")
	rows     = flag.Int("rows", 1_000_000, "rows")
	seed     = flag.Uint64("seed", 1, "of the rows and the queries")
	path     = flag.String("record", "recallbench.gob", "the record's file; if it exists, -data, -rows and -seed are not used")
	limit    = flag.Int("k", 10, "rows for each search, at most 50")
	target   = flag.Float64("recall", recall.Default, "the recall asked for")
	searches = flag.Int("searches", 200_000, "in each replay")
	rate     = flag.Float64("rate", 1000, "searches a second")
	sampling = flag.Duration("sample-time", 0, "how long each sample, and each check of a blend, keeps the gateway's sampler")
	lost     = flag.Float64("lost", 0.003, "the fraction of the neighbours that the codes lose")
	replays  = flag.Int("replays", 8, "each with its own order of searches")
)

func main() {
	flag.Parse()
	r, err := load()
	if errors.Is(err, fs.ErrNotExist) {
		r, err = create()
	}
	if err != nil {
		log.Fatal(err)
	}
	results := make([][]tally, *replays)
	var group sync.WaitGroup
	for i := range results {
		group.Go(func() {
			results[i] = r.replay(recall.Kind{Limit: *limit, Target: float32(*target)}, *searches, uint64(i))
		})
	}
	group.Wait()

	fmt.Println("sort            recall  worst replay  cells  rounds")
	for sort, name := range r.Names {
		sum, worst := tally{}, 1.0
		for _, tallies := range results {
			sum.add(tallies[sort])
			worst = min(worst, tallies[sort].recall())
		}
		fmt.Printf("%-15s %6.3f %13.3f %6.0f %7.2f\n", name, sum.recall(), worst, sum.cells/sum.searches, sum.rounds/sum.searches)
	}
}

func load() (*recording, error) {
	file, err := os.Open(*path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := new(recording)
	return r, gob.NewDecoder(file).Decode(r)
}

func create() (*recording, error) {
	c, err := newCatalogue(*data, *seed)
	if err != nil {
		return nil, err
	}
	r := record(c, *rows, *seed)
	file, err := os.Create(*path)
	if err != nil {
		return nil, err
	}
	return r, errors.Join(gob.NewEncoder(file).Encode(r), file.Close())
}
