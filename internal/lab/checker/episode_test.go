package checker

import (
	"testing"
	"time"
)

func define(sent time.Duration, d Definition) *Call {
	return with(call(Define, sent, 0), func(c *Call) { c.Definition = d })
}

// scored searches for key 2, and finds version 10 of key 1 with its score under a metric.
func scored(sent time.Duration, metric Definition) *Call {
	return with(call(Search, sent, 9), func(c *Call) {
		c.Level, c.K, c.Near = Strong, 1, Row{Key: 2}
		c.Rows = []Row{{Key: 1, Version: 10, Score: float32(metric.score(vectorOf(2, 0), vectorOf(1, 10)))}}
	})
}

func failsWith(code int32) func(*Call) {
	return func(c *Call) { c.Outcome, c.Code = Refused, code }
}

func until(returned time.Duration) func(*Call) { return func(c *Call) { c.Returned = returned * ms } }

func inCopy(c *Call) *Call { c.Collection = "copy"; return c }
func byNode(c *Call) *Call { c.SDK = NodeSDK; return c }
func resent(c *Call) *Call { c.Resent = true; return byNode(c) }

// deleteEven deletes key 1 by a filter that even versions pass, from 20 ms to 60 ms.
func deleteEven() *Call {
	return with(call(Delete, 20, 9, 1), func(c *Call) { c.ByFilter, c.Sieve, c.Returned = true, Sieve{2, 0}, 60*ms })
}

// page reads key 1 at snapshot 5, for an iterator that was opened at 25 ms.
func page(sent time.Duration, versions ...int64) *Call {
	return with(get(LaterPage, sent, 5, versions...), func(c *Call) { c.Opened = 25 * ms })
}

func TestHandMadeEpisodes(t *testing.T) {
	type calls = []*Call
	created := with(define(0, L2), until(1))
	restore := inCopy(with(call(Restore, 100, 0), until(200)))
	stillClosed := inCopy(with(get(Strong, 150, 0), failsWith(codeNotFound)))
	for _, test := range []struct {
		name     string
		want     Promises
		workload Workload
		calls    calls
	}{
		{"a new collection is empty", 0, CatalogChanges, calls{created, put(10, 5, 1), define(30, Absent), define(50, L2), get(Strong, 70, 9)}},
		{"a read races a drop", 0, CatalogChanges, calls{
			created, put(10, 5, 1), define(30, Absent), get(Strong, 35, 9, 10), with(get(Strong, 35, 0), failsWith(codeNotFound)),
		}},
		{"an unknown drop applies late", 0, CatalogChanges, calls{
			created, with(define(3, Absent), unknown), define(20, L2), put(40, 5, 1), with(get(Strong, 70, 0), failsWith(codeNotFound)),
		}},
		{"the metric changes", 0, CatalogChanges, calls{created, put(10, 5, 1), scored(25, L2), define(30, Cosine), scored(50, Cosine)}},
		{"a write after a drop", Definitions | Durability, CatalogChanges, calls{created, define(30, Absent), put(50, 5, 1)}},
		{"a read after a drop", Definitions | Takedowns, CatalogChanges, calls{created, define(30, Absent), get(Bounded, 50, 5)}},
		{"a row outlives its collection", Takedowns, CatalogChanges, calls{
			created, put(10, 5, 1), define(30, Absent), define(50, L2), get(Bounded, 70, 9, 10),
		}},
		{"a write goes to the old collection", StrongReads, CatalogChanges, calls{
			created, define(10, Absent), define(30, L2), put(50, 5, 1), get(Strong, 70, 9),
		}},
		{"a refused drop applies", Definitions, CatalogChanges, calls{
			created, with(define(30, Absent), refused), with(get(Strong, 50, 0), failsWith(codeNotFound)),
		}},
		{"the old metric is used", Definitions, CatalogChanges, calls{created, put(10, 5, 1), define(30, IP), scored(50, L2)}},
		{"a released collection answers", Definitions, CatalogChanges, calls{created, define(30, Released), get(Strong, 50, 5)}},
		{"a loaded collection refuses", Definitions, CatalogChanges, calls{
			created, define(10, Released), define(30, L2), with(get(Strong, 50, 0), failsWith(codeNotLoaded)),
		}},

		{"a row that stops matching stays", 0, BulkDeletes, calls{put(2, 5, 1), deleteEven(), put(31, 6, 1), get(Strong, 70, 9, 31)}},
		{"a row that still matches goes", 0, BulkDeletes, calls{put(2, 5, 1), deleteEven(), put(30, 6, 1), get(Strong, 70, 9)}},
		{"a row that stops matching goes", StrongReads | Snapshots, BulkDeletes, calls{put(2, 5, 1), deleteEven(), put(31, 6, 1), get(Strong, 70, 9)}},
		{"a matching row stays", Takedowns, BulkDeletes, calls{put(2, 5, 1), deleteEven(), get(Bounded, 70, 8, 2)}},

		{"a page has the old version", 0, Iterators, calls{put(10, 5, 1), put(30, 7, 1), page(50, 10)}},
		{"a page lacks a deleted row", 0, Iterators, calls{put(10, 5, 1), call(Delete, 30, 7, 1), page(50)}},
		{"a page has a later version", Snapshots, Iterators, calls{put(10, 5, 1), put(30, 7, 1), page(50, 30)}},
		{"a page lacks a replaced row", Snapshots, Iterators, calls{put(10, 5, 1), put(30, 7, 1), page(50)}},
		{"a page has a deleted row", Takedowns, Iterators, calls{put(10, 5, 1), call(Delete, 30, 7, 1), page(50, 10)}},

		{"a copy lacks a deleted row", 0, Backups, calls{put(10, 5, 1), call(Delete, 30, 7, 1), restore, inCopy(get(Strong, 300, 9))}},
		{"a delete races the end of a restore", 0, Backups, calls{
			put(10, 5, 1), restore, stillClosed, call(Delete, 180, 7, 1), inCopy(get(Strong, 300, 9, 10)),
		}},
		{"a restore undoes a takedown", StrongReads | Takedowns | StaysDown, Backups, calls{
			put(10, 5, 1), call(Delete, 30, 7, 1), restore, inCopy(get(Strong, 300, 9, 10)),
		}},
		{"a restore misses a takedown during it", StrongReads | Takedowns | StaysDown, Backups, calls{
			put(10, 5, 1), restore, call(Delete, 120, 7, 1), stillClosed, inCopy(get(Strong, 300, 9, 10)),
		}},
		{"a copy is read half full", StrongReads, Backups, calls{put(10, 5, 1), restore, inCopy(get(Strong, 150, 9))}},
		{"a later delete reaches a copy", StrongReads, Backups, calls{put(10, 5, 1), restore, call(Delete, 250, 7, 1), inCopy(get(Strong, 300, 9))}},

		{"a retry changes nothing", 0, SDKRetries, calls{byNode(put(10, 5, 1)), call(Delete, 30, 7, 1), resent(put(50, 5, 1)), get(Strong, 70, 9)}},
		{"an insert races a takedown", 0, SDKRetries, calls{with(byNode(put(10, 8, 1)), until(900)), call(Delete, 30, 7, 1), get(Strong, 950, 9, 10)}},
		{"a retry undoes a takedown", Takedowns | StaysDown, SDKRetries, calls{
			byNode(put(10, 5, 1)), call(Delete, 30, 7, 1), resent(put(50, 8, 1)), get(Bounded, 70, 6, 10),
		}},
		{"a delayed insert undoes a takedown", StrongReads | Takedowns | StaysDown, SDKRetries, calls{
			with(with(byNode(put(10, 0, 1)), unknown), until(900)), call(Delete, 600, 7, 1), get(Strong, 950, 6, 10),
		}},
		{"a retried delete erases an insert", StrongReads | Snapshots, SDKRetries, calls{
			byNode(call(Delete, 10, 5, 1)), put(30, 7, 1), resent(call(Delete, 50, 8, 1)), get(Strong, 70, 9),
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			report := Check(&History{Episodes: []*Episode{{test.workload, test.calls}}})
			if report.Broken() != test.want {
				t.Errorf("want [%v] broken, got:\n%v", test.want, report)
			}
		})
	}
}

// The times are written out, so that the checker cannot drift from docs/guide/retries.md.
func TestTheCheckerAllowsOnlyTheDocumentedRace(t *testing.T) {
	for sdk, race := range map[SDK]time.Duration{PythonClient: 200, PythonORM: 200, GoSDK: 200, NodeSDK: 250} {
		for _, lead := range []time.Duration{race - 1, race + 1} {
			insert := with(put(10, 8, 1), func(c *Call) { c.SDK, c.Returned = sdk, 900*ms })
			report := Check(&History{Episodes: []*Episode{{SDKRetries, []*Call{insert, call(Delete, 10+lead, 7, 1), get(Strong, 950, 9, 10)}}}})
			if broken := report.Broken() != 0; broken != (lead > race) {
				t.Errorf("an insert by %s undid a takedown that was sent %d ms after it, and the verdict is:\n%v", sdk, lead, report)
			}
		}
	}
}

func TestCoverageNamesWhatNeverSucceeded(t *testing.T) {
	h := &History{Episodes: []*Episode{{Backups, []*Call{with(call(Restore, 10, 0), unknown)}}}}
	if missing := coverageOf(h).Missing([]Workload{Backups}); len(missing) != 1 {
		t.Errorf("a failed restore leaves %q missing", missing)
	}
	h.Episodes[0].Calls[0].Outcome = OK
	if missing := coverageOf(h).Missing([]Workload{Backups}); missing != nil {
		t.Errorf("a successful restore leaves %q missing", missing)
	}
}
