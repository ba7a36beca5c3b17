package bench

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/test/bufconn"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

// runInParts returns the reports of three parts, each with a seed of its own.
func runInParts(t *testing.T, config Config) []*Report {
	t.Helper()
	listener := bufconn.Listen(pipeBytes)
	config.network = &rendezvous.Network{
		Listen: func(context.Context, string, string) (net.Listener, error) { return listener, nil },
		Dial:   func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}
	reports := make([]*Report, 3)
	parts, ctx := errgroup.WithContext(t.Context())
	for i := range reports {
		config := config
		config.Part, config.Catalogue.Seed = Part{i, len(reports), "memory:1"}, uint64(i+1)
		parts.Go(func() error {
			b, err := Open(ctx, config)
			if err != nil {
				return err
			}
			defer b.Close()
			reports[i], err = b.Run(ctx, shortLoad)
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	return reports
}

func TestPartsEndWithOneReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := runInParts(t, smallConfig(t, vector.L2, bugs{}))
		for _, report := range reports {
			requireFlawless(t, report)
			if report.String() != reports[0].String() {
				t.Errorf("one part reports\n%v\nand another\n%v", reports[0], report)
			}
		}
		offered, window := shortLoad.Rate*shortLoad.Duration.Seconds(), reports[0].Window
		if sent := float64(window.Latencies.Queries.Count); sent < 0.8*offered || sent > 1.2*offered || window.LiveRows < 300 {
			t.Errorf("%v queries of %v were counted, over %v rows", sent, offered, window.LiveRows)
		}
	})
}

func TestPartsCatchPlantedBugs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if report := runInParts(t, smallConfig(t, vector.L2, bugs{keepsDeleted: true}))[1]; verdictOf(report, "takedowns") != Missed {
			t.Errorf("deletes were ignored, yet:\n%v", report)
		}
		skipsTwo := bugs{spoil: func(h []hit) []hit { return slices.Delete(h, 2, 4) }}
		if recall := runInParts(t, smallConfig(t, vector.L2, skipsTwo))[2].Window.Recall.Mean; recall < 0.799 || recall > 0.9 {
			t.Errorf("two rows in ten were skipped, but recall is %v", recall)
		}
	})
}

func TestFullReadsAreTimedAndChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := runInParts(t, smallConfig(t, vector.L2, bugs{}))[1].FullReads
		if full.Exact.Count != 5 || full.Compared != 5 || full.Scan.Count != 5 {
			t.Errorf("five of each were due, but the report has %+v", full)
		}
		for name, planted := range map[string]bugs{
			"an exact search":      {spoil: func(h []hit) []hit { return slices.Delete(h, 2, 4) }},
			"a query with a limit": {skipsLowKeys: true},
		} {
			report := runInParts(t, smallConfig(t, vector.L2, planted))[2]
			if report.Findings[omittedRow].Count == 0 || verdictOf(report, "answers") != Missed {
				t.Errorf("%s left rows out, yet:\n%v", name, report)
			}
		}
	})
}

func TestAnInterruptedLoadIsResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := smallConfig(t, vector.L2, bugs{})
		config.StateFile = filepath.Join(t.TempDir(), "state")
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var first string // note of each attempt that counts rows
		config.Progress = func(p Progress) {
			if _, err := fmt.Sscanf(p.Note, "%d of", new(int)); err == nil && first == "" {
				first = p.Note
			}
			if p.Phase == Settling {
				interrupt()
			}
		}
		if _, err := Open(ctx, config); err == nil {
			t.Fatal("the load was not interrupted")
		}
		first = ""
		requireFlawless(t, runOnce(t, config, shortLoad))
		if want := "300 of 300 rows, 0 a second"; first != want {
			t.Errorf("the second attempt began with %q, not %q", first, want)
		}
	})
}
