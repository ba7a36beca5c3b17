package checker

import (
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

const ms = time.Millisecond

// call returns a successful call of client 1 that takes 10 ms.
func call(kind Kind, sent time.Duration, timestamp uint64, keys ...int64) *Call {
	return &Call{Kind: kind, Client: 1, Sent: sent * ms, Returned: (sent + 10) * ms, Outcome: OK, Timestamp: timestamp, Keys: keys}
}

// put inserts a version that is numbered for the time it was sent.
func put(sent time.Duration, timestamp uint64, keys ...int64) *Call {
	c := call(Insert, sent, timestamp, keys...)
	c.Version = int64(sent)
	return c
}

// get reads key 1 as client 2, and finds those versions of it.
func get(level Level, sent time.Duration, snapshot uint64, versions ...int64) *Call {
	c := call(Get, sent, snapshot, 1)
	c.Level, c.Client = level, 2
	for _, v := range versions {
		c.Rows = append(c.Rows, Row{Key: 1, Version: v})
	}
	return c
}

// find searches strongly for version 10 of key 1, and finds version 10 of keys.
func find(kind Kind, k int, keys ...int64) *Call {
	c := call(kind, 100, 9)
	c.Level, c.K, c.Near = Strong, k, Row{Key: 1, Version: 10}
	for _, key := range keys {
		target, v := vectorOf(1, 10), vectorOf(key, 10)
		c.Rows = append(c.Rows, Row{Key: key, Version: 10, Score: float32(target.distance(&v))})
	}
	return c
}

func count(n int64) *Call {
	return with(call(Count, 100, 9), func(c *Call) { c.Level, c.Count = Strong, n })
}

func with(c *Call, change func(*Call)) *Call { change(c); return c }

func refused(c *Call)  { c.Outcome, c.Timestamp = Refused, 0 }
func unknown(c *Call)  { c.Outcome, c.Timestamp = Unknown, 0 }
func even(c *Call)     { c.Sieve = Sieve{2, 0} }
func overREST(c *Call) { c.REST, c.Timestamp = true, 0 }
func ownRead(c *Call)  { c.Client = 1 }

func band(from, to float32) func(*Call) { return func(c *Call) { c.Band = Band{from, to} } }

// probesOf returns a probe every 100 ms for 5 s. Those in the stall fail.
func probesOf(kind Kind, level Level, stall time.Duration) (calls []*Call) {
	for at := time.Duration(0); at < 5000; at += 100 {
		c := with(call(kind, at, 1), func(c *Call) { c.Probe, c.Level, c.Keys = true, level, []int64{} })
		if at >= 1000 && at < 1000+stall {
			refused(c)
		}
		calls = append(calls, c)
	}
	return calls
}

func TestHandMadeHistories(t *testing.T) {
	type calls = []*Call
	whole := Fault{Healed: time.Hour, Until: time.Hour}
	single, noMajority, slowSync, badDisk := whole, whole, whole, whole
	single.Single, noMajority.NoMajority, slowSync.SyncTime, badDisk.BadDisk = true, true, time.Second, true
	for _, test := range []struct {
		name  string
		want  Promises
		fault Fault
		calls calls
	}{
		{"a write is read", 0, whole, calls{put(10, 5, 1), get(Strong, 30, 5, 10)}},
		{"a write in flight shows or not", 0, whole, calls{put(10, 5, 1), get(Strong, 12, 4), get(Bounded, 13, 4, 10)}},
		{"an unknown insert lands after a delete", 0, whole, calls{with(put(10, 0, 1), unknown), call(Delete, 30, 5, 1), get(Strong, 50, 6, 10)}},
		{"an unknown delete lands late", 0, whole, calls{with(call(Delete, 0, 0, 1), unknown), put(20, 5, 1), get(Strong, 50, 6)}},
		{"a batch's timestamp is only a bound", 0, whole, calls{put(10, 9, 1, 2), put(11, 5, 1), get(Strong, 50, 9, 11)}},
		{"bounded may lag", 0, whole, calls{put(10, 5, 1), get(Bounded, 2000, 4)}},
		{"eventually opts out of takedowns", 0, whole, calls{put(10, 5, 1), call(Delete, 30, 7, 1), get(Eventually, 50, 6, 10)}},
		{"a right search", 0, whole, calls{put(10, 5, 1, 9, 2), find(Exact, 2, 1, 9), find(Search, 2, 1, 2), count(3)}},
		{"a replaced row no longer passes", 0, whole, calls{put(10, 5, 1), put(31, 6, 1), with(get(Strong, 50, 6), even), with(count(0), even)}},
		{"a right range search", 0, whole, calls{put(10, 5, 1, 9, 2), with(find(Exact, 3, 9), band(1, 30)), with(find(Search, 3, 1), band(0, 30))}},
		{"a REST write has no timestamp", 0, whole, calls{put(10, 5, 1), with(put(11, 6, 1), overREST), get(Eventually, 12, 5, 10), get(Strong, 50, 6, 11)}},
		{"a short stall", 0, single, probesOf(Get, Strong, 1400)},

		{"the audit lacks a row", Durability | StrongReads | Snapshots, whole, calls{put(10, 5, 1), with(get(Strong, 30, 5), func(c *Call) { c.Audit = true })}},
		{"acknowledged before the sync", Durability, slowSync, calls{put(10, 5, 1)}},
		{"strong lacks a row", StrongReads, whole, calls{put(10, 5, 1), get(Strong, 30, 4)}},
		{"strong answers early about other rows", StrongReads, whole, calls{put(10, 5, 2), get(Strong, 30, 4)}},
		{"the earlier of two racing writes wins", StrongReads | Snapshots, whole, calls{put(10, 9, 1), put(11, 5, 1), get(Strong, 50, 9, 11)}},
		{"exact search skips a near row", StrongReads | Snapshots, whole, calls{put(10, 5, 1, 9, 2), find(Exact, 2, 1, 2)}},
		{"a count is short", StrongReads | Snapshots, whole, calls{put(10, 5, 1, 2), count(1)}},
		{"bounded lags too far", BoundsAndSessions, whole, calls{put(10, 5, 1), get(Bounded, 2100, 4)}},
		{"a session lacks its write", BoundsAndSessions, whole, calls{put(10, 5, 1), with(get(Session, 30, 4), ownRead)}},
		{"a session's snapshot goes back", BoundsAndSessions, whole, calls{get(Session, 10, 5), get(Session, 30, 4)}},
		{"a row reappears to a session", BoundsAndSessions, whole, calls{
			put(10, 5, 1), with(call(Delete, 30, 0, 1), unknown), get(Session, 50, 6), get(Session, 70, 6, 10),
		}},
		{"a key is listed twice", NoDuplicates, whole, calls{put(10, 5, 1), get(Strong, 30, 5, 10, 10)}},
		{"a count is high", StrongReads | NoDuplicates | Takedowns | Snapshots, whole, calls{put(10, 5, 1, 2), count(3)}},
		{"acknowledged with no majority", Durability | Majority, noMajority, calls{put(10, 5, 1)}},
		{"bounded shows a takedown", Takedowns, whole, calls{put(10, 5, 1), call(Delete, 30, 7, 1), get(Bounded, 50, 6, 10)}},
		{"a snapshot lacks a write", Snapshots, whole, calls{put(10, 5, 1), get(Eventually, 30, 5)}},
		{"a write lands below a snapshot", Snapshots, whole, calls{get(Strong, 0, 9), put(20, 5, 1)}},
		{"searches miss a new row", Freshness, whole, calls{put(10, 5, 1, 2), find(Search, 1, 2), find(Search, 1, 2), find(Search, 1, 2)}},
		{"strong stalls", Recovery, single, probesOf(Get, Strong, 1600)},
		{"a bounded query fails", Recovery, single, probesOf(Get, Bounded, 100)},
		{"deletes stall", Recovery, single, probesOf(Delete, "", 3100)},
		{"an old disk answers", StrongReads | OldDisks, badDisk, calls{put(10, 5, 1), get(Strong, 30, 4)}},
		{"a filter passes the replaced version", StrongReads | Snapshots, whole, calls{put(10, 5, 1), put(31, 6, 1), with(get(Strong, 50, 6, 10), even)}},
		{"a filter is ignored", RightRows, whole, calls{put(11, 5, 1), with(get(Strong, 50, 6, 11), even)}},
		{"a row from nowhere", RightRows, whole, calls{get(Strong, 30, 4, 10)}},
		{"a wrong score", RightRows, whole, calls{put(10, 5, 1, 2), with(find(Search, 2, 1, 2), func(c *Call) { c.Rows[1].Score *= 1.02 })}},
		{"scores out of order", RightRows, whole, calls{put(10, 5, 1, 2), find(Search, 2, 2, 1)}},
		{"a score below the range", RightRows, whole, calls{put(10, 5, 1), with(find(Search, 1, 1), band(1, 0))}},
		{"a score beyond the range", RightRows, whole, calls{put(10, 5, 1, 2), with(find(Search, 2, 1, 2), band(0, 1))}},
		{"an exact range search skips a row", StrongReads | Snapshots, whole, calls{put(10, 5, 1, 9, 2), with(find(Exact, 3), band(1, 30))}},
		{"too few rows above a floor", KRows, whole, calls{put(10, 5, 1, 2), with(find(Search, 1), band(1, 0))}},
		{"REST shows a takedown", Takedowns, whole, calls{
			put(10, 5, 1), with(call(Delete, 30, 7, 1), overREST), with(get(Bounded, 50, 6, 10), overREST),
		}},
		{"strong lacks a REST write", StrongReads, whole, calls{with(put(10, 5, 1), overREST), get(Strong, 30, 4)}},
		{"too few rows", KRows, whole, calls{put(10, 5, 1, 2), find(Search, 2, 1)}},
		{"a refused insert applies", Refusals, whole, calls{with(put(10, 0, 1), refused), get(Strong, 30, 4, 10)}},
		{"an unknown insert applies twice", Takedowns, whole, calls{
			with(put(10, 0, 1), unknown), get(Strong, 30, 4, 10), call(Delete, 50, 7, 1), get(Bounded, 70, 6, 10),
		}},
		{"a retry undoes a delete", Takedowns | Retries, whole, calls{
			put(10, 5, 1), call(Delete, 30, 7, 1), with(put(50, 8, 1), func(c *Call) { c.Kind, c.Version = Repeat, 10 }), get(Bounded, 70, 6, 10),
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			report := Check(&History{End: time.Hour, Gateways: []string{"only"}, Calls: test.calls, Faults: []Fault{test.fault}})
			if report.Broken() != test.want {
				t.Errorf("want [%v] broken, got:\n%v", test.want, report)
			}
		})
	}
}

func TestSavedHistoryLoads(t *testing.T) {
	saved := &History{Calls: []*Call{put(10, 5, 1), find(Exact, 2, 1, 9)}, Faults: []Fault{{Name: "kill", Single: true}}}
	path := filepath.Join(t.TempDir(), "history.json.gz")
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, saved) {
		t.Errorf("loaded %+v, %v", loaded, err)
	}
}
